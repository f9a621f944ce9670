# Five masters

**Problem.** Three masters stall if one fails while another rejoins, and if one stays down after all have rebooted. Neither has a safe fix
with three: see their files in bugs/.

## When a rebooted disk may vote

A disk after a reboot cannot be told from a restored snapshot. With three members it waits for both peers.

| Rule for five | Verdict |
| --- | --- |
| Wait for all four peers | Safe against two restored disks, but keeps the second stall. |
| Start with any majority | Unsafe. A, B and C commit; A stays down, and C is restored; C, D and E lack the entry. |
| Start with three peers that have data; the copies with the earliest logs wait for a commit without them | Chosen. A commit is on three disks, so it is on two of any four, and on one if a disk is old. With three members it is the old rule. |

What remains outside the failure model is two restored disks while the third holder is down and both other members lag by as much. A test
enumerates every order of names, set of reachable members and set of copies, for three and five, and finds no quorum of started members
without the commit. Real members confirm it for one restored disk and a slow holder.

While three grow to five, the rule assumes a quorum of three although etcd has only three voters. It thus does not cover a restored
disk in the seconds between the first master's restart and the new members' promotion.

## What etcd's source showed (3.4.23)

- `maxLearners` is 1. Two empty disks therefore rejoin in turn, and a learner whose master has died would block every later rejoin. A member that has
  waited for 10 s removes such a learner. A removed member exits, and its third exit leads to a rejoin.
- A new member refuses to start unless `--initial-cluster` has as many members as the cluster ("member count is unequal"). A concurrent removal
  can cause that. The member then has no log, and repeats the rejoin.
- A learner is promoted at 90% of the leader's index, so a promotion alone does not put the last commits on its disk. The next commit that needs it does.
- A new member asks its peers for the member list one by one, with a timeout of 10 s each. A paused peer can delay a rejoin by that much.

## Growing

| Option | Verdict |
| --- | --- |
| A command that changes the membership, stored in etcd | Not built. The addresses would have two sources, and a node needs them before it can read etcd. |
| New members join only once all old ones list them | Not built. A drain under a leader that lists five needs three other voters, so the second restart would never be safe. |
| A rolling restart with the new configuration | Chosen. A new master is an empty disk whose member does not exist, so the rejoin adds it. It needed no new code in the masters. |

The default stays three: five double the bytes that the leader sends for each commit.
