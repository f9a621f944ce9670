# Merging within a site

**Problem.** At the end of a query with a 20 MB result, each of a site's 100 workers holds 20 MB. We expected a sub-master
to receive 500 MB/s, but behind the virtual machines' network tunnels it receives 100 to 210 MB/s with under one core.

All cluster figures are from one-core workers on shared virtual machines, whose speeds differ by up to 2x. Files were
cached, and every answer was checked.

## Designs

- **Direct.** Every worker sends its partial to the sub-master.
- **Late tree** (2d79583). Of two finished workers that wait for a credit, one collects the other's partial. It took 6.4
  to 7.7 s against 11.5 s direct on 100 workers, but 4 s of that were the tree, after the last chunk.
- **Early tree.** Pairs form at once instead of at the next tick, and also in [sweeps](liveness.md).
- **Staged tree.** In addition, the job's workers are halved in each transfer time before its end.
- **Reduce-scatter.** Each of up to 20 workers sums one shard of all their partials, and the sub-master joins the sums.

Commit f2ee02f has the last three behind `merge_method`. They were measured with the scheduler that preceded it, for 77.5
million events on one site of 60 workers, runs alternating:

| Seconds, 22 MB result | Query | Last chunk to client | Query with an early sweep | 200 MB result |
| --- | --- | --- | --- | --- |
| Direct | 14.0 | 9.8 | | |
| Early tree, 100 MB in flight to the sub-master | 7.3 | 2.8 | 10.6, 9.1 | 40.2 (300 MB in flight) |
| Early tree, 40 MB | 8.3, 7.4 | 4.5, 3.0 | | |
| Staged tree, 100 MB; 40 MB | 10.2; 8.7, 9.1 | 4.9; 3.7, 3.6 | | |
| Reduce-scatter, groups of 10 | 7.7, 7.0 | 2.6, 2.6 | | |
| Reduce-scatter, groups of 20 | 7.2, 6.8 | 2.4, 2.2 | 9.2 (first query), 7.5 | 30.4 |
| The same with rounds of 2 or more members instead of 4 | 7.0, 8.8 | 2.5, 2.8 | | |

Reduce-scatter stayed. The best run of the tree equals it, but the tree varies more, gains a level with each doubling of
the site, and is slower for sweeps and large results. Staging was a wrong guess: it was slower than the plain tree in
every pair of runs. Retired workers are idle while others read their files over the network.

Under faults the designs did not differ. In 250 simulator seeds with crashes, pauses and partitions, completed queries
ran each chunk 1.27 times with rounds and 1.26 times with the tree, and took 9.4 and 9.0 s on average. Those sites have at
most 7 workers and no shared bandwidth, so this shows only that aborting whole rounds costs little.

## With the present scheduler and fills

| 22 MB result, 60 workers | Query, s | Last chunk to client, s |
| --- | --- | --- |
| One site, groups of 20 | 6.1 (first query), 4.6, 4.1, 4.5 | 1.6, 2.0, 1.8, 1.9 |
| One site, groups of 30 | 5.0, 5.0, 4.6, 4.3 | 2.1, 2.1, 2.0, 1.9 |
| Six sites 40 ms apart, rounds | 5.9, 5.8, 5.1 | 2.2, 2.5, 2.1 |
| Six sites, direct | 5.9, 5.8, 6.3 | 2.7, 2.7, 3.0 |

Larger groups gain nothing, so a worker has at most 19 peers. On six sites, a round takes 0.6 to 1.3 s, of which a member's
daemon uses 0.1 to 0.3 s of CPU; the rest is the wait for the slowest transfer. The batch then takes about 0.4 s to
the leader, and the commit 0.7 to 1.4 s. With 200 MB these are 4.7, 2.2 and 3.8 s, and the client needs 3 s.

## Failures

The sub-master pulls sums and members pull shards, so every call is idempotent, and a round's only state at a worker is
its frozen partial. The sub-master waits for all replies before it aborts. Otherwise a firewall would cost one timeout per
worker. A failed worker gets one retry, because direct deliveries after a transient failure cost a large site more than
a second timeout. A round that fails because of its job's outputs excludes no worker.

## A first query of 31 s

The first query on 100 workers took 30.8 s and the second 2.5 s. Each worker fetched each shipped file on a connection of
its own, 16 at a time. The sub-master could not finish 1,600 TLS handshakes within the timeout, and the workers retried.
With one call per code version, the first query took 2.5 s.
