# Views that show what has been processed

[Flush epochs](flush-epochs.md) have replaced sweeps and credits. Commit 0b0f531 has both.

**Problem.** Workers flushed growing partials one at a time, at 250 kB/s per slot. With a dense 22 MB result, a chunk
reached a view 49 s after its end (p95), and half of the events of a 79 s query first appeared in its final view.

A higher rate of direct deliveries cannot work: 100 workers every 7 s are 300 MB/s, twice what a sub-master receives. A
**sweep** flushes all workers of a site at once, so that they can use [reduce-scatter rounds](merge-path.md). The site then
marks its batch as due, so that it does not wait for the leader's periodic rate.

| `long` over 39 million events, 60 one-core workers; one run each | Query, s | Chunk to view, p95, s |
| --- | --- | --- |
| Six sites, no sweeps (at a later commit) | 78.7 | 49.1 |
| Six sites, sweeps | 82.0 | 8.5 |
| One site, sweeps; two workers killed, one paused for 5 s, seven partitioned from each other for 22 s | 84.2 | 8.9 |

The cost is bounded by slot time, not by age alone. On a busy cluster a 6 s old partial may hold 0.2 s of work, which is
less than its transfer costs.

## Short queries: two designs that failed

| First sweep of a 22 MB query of about 6 s | Query, s | Without it, s | Half of the events shown at |
| --- | --- | --- | --- |
| After 1.5 s, with doubling intervals (one site) | 7.5 | 7.2, 6.8 | 100% of the time |
| At 55% of the site's work, at four times the usual cost (six sites) | 5.9, 6.5 | 5.9, 5.8, 5.1 | 87%, 100% |
| The same, typical query | 8.6, 8.3 | 7.2, 7.2 | 84%, 92% |

The first sweep came too early to hold half of the events. The second held them, but the way from a worker to the client
takes over 2 s, and longer while the cores also run chunks, so its outputs arrived just before the final ones. The sweep at
55% stayed, with the cost limit of all others. A 22 MB query therefore has none unless it needs about 6 s per slot.

## A budget per job

Credits shared one byte budget, which protected memory. Payloads now spill to disk, and the shared budget only let a
2 GB result withhold the credits of all other jobs. A site also requests no live credit while its last partials are in
transfer, since the live batch would occupy the link that the final one needs. Neither change was measured alone.
