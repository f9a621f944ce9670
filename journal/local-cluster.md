# A whole cluster on one machine

## Problem

Every cluster test starts real processes, often on two cores and beside other clusters. Partitions and delays must
apply to all traffic between sites, without privileges.

## Start-up

Importing the servers costs each process most of a second. One launcher imports them and forks every node, so that cost
is paid once. The launcher is a child subreaper, and kills all descendants when its parent is gone.

| Cluster (3 runs, busy machine) | Ready after | CPU | Of which executor templates |
| --- | --- | --- | --- |
| 1 site, 1 worker: 3 nodes | 2.9 to 3.8 s | 3.2 to 3.4 s | 2.1 to 2.4 s |
| 6 sites, 6 workers: 13 nodes | 3.4 to 3.5 s | 12.9 to 13.1 s | 11.3 to 11.4 s |

Ten more daemons cost 0.5 s of CPU. What remains is one executor template per worker; sharing one between workers was
not tried. An early start took 9 to 10 s, mostly because the environment had no compiled bytecode.

Ports are held by bound, non-listening sockets for the cluster's lifetime, so nothing can take the port of a node that
is down. etcd stores its peer URLs, so they must be free again on reopening: they use a random loopback address that the
state directory remembers.

## WAN emulation

netem and network namespaces need privileges. A delay inside the transport would miss etcd. The choice is a TCP proxy
with one port per source site and target node. Set to 40 ms and 1 Gbit/s, a small call takes 41.2 ms and 24 MB take 238
to 243 ms on an open connection, against an ideal 232. It models neither loss nor congestion windows.

etcd advertises one peer URL to everyone, so the proxy finds the source site from the process that owns the socket. Two
things failed:

- One scan of /proc per connection took 90 ms alone, and 13 s with 32 at once. etcd redials while it waits, so the queue
  only grew and three masters never started. Now one scan answers every waiting lookup, and selects processes with
  `getsid`. Three masters start in 3.4 s.
- Only etcd's peer ports were proxied. The leader of a partitioned site then kept its lease, because its store failed
  over to the other members' client ports. Those now have routes too.
