# The time from the last chunk to the client

**Problem.** With [flush epochs](flush-epochs.md), the bytes were on target, but a 22 MB query on 480 machines still took 1.7 to
2.0 s from its last chunk to the client. Trials with such a result set the p95 of all trials, and a query that lost a worker took
10.8 s. The plan was to pipeline the tail by segment, and to use fewer workers for small jobs. Both were bounded first, and
neither was built. The gains came from traces instead.

Nothing here ran on separate machines. "Local" is a `LocalCluster` with TLS, three masters and 12 workers, 40 ms and 1 Gbit/s
between sites, and every answer checked. Its 32-core machine had a load average of 30 to 80 from other work, so times vary by 2x.
"Virtual" is `benchmarks.virtual_merging`; unless stated, its workers still had equal speeds.

## Where the time went

One local trace of `variations` at three sites, for a client that watches only the progress:

| Stage | Seconds |
| --- | --- |
| The last site's round | 0.43 |
| Its batch to the leader, during the fsync | 0.20 |
| The leader verifies it, adds it and the previous total, and packs the sum | 0.19 |
| Replication; transaction | 0.27; 0.05 |
| The view is rounded and packed | 0.18 |
| The client, at the leader's site, receives and decodes it | 0.12 |

A virtual trace showed that all six sites began their rounds within 0.02 s of each other, one of them after 0.9 s of idleness. Their
batches then shared the leader's link, and the leader added them one after the other.

## Changes, and the gain of each

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Packed addends are listed, and summed in one pass by four threads | Seven 22 MB partials to a commit's blob; best of five | 530 ms | 100 ms, with 340 ms of CPU |
| | Local, six sites: last batch to commit; median of nine, alternating | 0.84 s (0.57 to 1.53) | 0.60 s (0.34 to 0.87) |
| Two partials go directly, without a round | The same runs: last chunk to the leader | 0.86 s (0.50 to 0.98) | 0.76 s (0.59 to 1.24) |
| Both | The same runs: last chunk to client | 1.85 s (1.33 to 2.55) | 1.27 s (1.09 to 2.20) |
| Sites flush once no chunk would move to them | Virtual, 120 workers, three seeds: one query | 4.31, 4.71, 4.49 s | 4.13, 4.38, 4.46 s |
| | The slowest of three at once | 10.2, 9.3, 9.6 s | 9.5, 9.3, 9.5 s |
| | 200 MB; its longest gap between views | 25.1, 24.9, 24.8; 11 s | 24.5, 24.7, 24.7; 12 to 14 s |
| A worker with a contested claim is collected later | A tenth of 120 workers killed, seed 3 | 11.0 s | 6.1 s |
| Runs of up to 4 s instead of 2 s, above 40 MB | Virtual, 60 workers, 200 MB | 24.3, 24.3, 24.5 s | 24.0, 23.7, 24.0 s |
| The same with 6 s | Local, 200 MB, one run: executors' merge time per slot | 2.6 s | 1.3 s |
| Jobs sample different sites | Ten at once, 120 workers, uneven speeds: longest gap | 6.0, 7.1 s | 5.3, 5.7 s |
| Separate threads for outputs and blobs below 4 MiB | Not timed; unit tests show that they pass blocked bulk work | | |

The direct delivery's gain in time is within the noise. It moves the sum from the workers to the sub-master. The early flush costs one
more R at a sub-master when a site gets chunks after its round has begun.

**A mistake on the way.** The first version of the single pass used threads only within one array. The typical query of
`benchmarks.main_job` has 50 arrays of one segment each, so its whole sum moved to the end and ran on one thread, for 0.52 s. The
pool now takes the segments of all arrays. On this machine, four threads were about three times as fast as one in two measurements, and
no faster in two others, one of them with the 50 arrays. Without any parallelism, the pass loses about
40 ms where batches arrive far apart, and gains about 150 ms where they arrive together (estimated from the single operations).

## A round that waited for its timeout

After speculation, one packet can have contested and other chunks. A contribution listed only the confirmed ones, so it cut through
that packet's partial, and the worker froze nothing. Its claims stayed intact, so nothing aborted the round before its timeout of
5.5 s. Answers were right, so the simulator's checks passed. It probably also caused the 11.6 s of killed workers in
flush-epochs.md, and the 10.8 s on machines. In 654 rounds of 300 fault seeds after the fix, every
member that had its chunks froze them.

## Pipelining by segment: bounded, not built

To bound its gain, the model's transfers after the round were shrunk to an eighth, as if they overlapped perfectly in eight waves
that cost nothing. Seconds on 60 workers, one seed:

| Overlap | 22 MB, 25 files | 22 MB | 200 MB |
| --- | --- | --- | --- |
| None | 1.88 | 4.16 | 24.3 |
| The batch with the round | 1.69 | 4.47 (not explained) | 21.2 |
| Also replication and download | 1.31 | 3.63 | 18.0 |

The model's client downloads after the commit. `result()` already downloads during replication, which is 0.26 s of the last row's
gain at 22 MB, and 2 s at 200 MB. The first overlap needs rounds in waves, with twice the calls on one-core workers, and shards
staged at the leader before their round is accepted. The second needs the leader to merge batches that may still be refused, and blobs and
views in parts. That is a speculative protocol on the exactly-once path for 0.3 s at 22 MB and 4 s at 200 MB, and the trial would
still miss 1 s. It remains the next step for results of hundreds of megabytes.

## Fewer workers: a wrong guess

A trial computes 0.07 s per worker and merges for 0.4 s, so fewer workers looked certain to help. The files of a 25-file trial were
placed where such a rule would read them, so that its reads cost nothing. Seconds on 120 virtual workers, three seeds:

| Placement | Seconds |
| --- | --- |
| As stored, at up to six sites | 1.95, 1.87, 1.81 |
| 20 workers of one site | 2.12, 2.18, 1.96 |
| 4 workers of one site | 2.32, 2.15, 2.02 |
| 2 workers of one site | 2.22, 2.14, 2.06 |
| One file instead of 25 | 1.51, 1.37, 1.73 |

The workers' transfers are parallel, and the time is that of four transfers of R in sequence. The rule would save slot time, about
3 of 480 slots in the open traffic by estimate, but no latency on a cluster with free slots. It was not tried under saturation.

## Other options that were rejected unbuilt

- **A kernel that unpacks and adds at once.** Per number, decompressing tags takes 1.0 ns, unpacking 2.6, adding 3.1 and packing 6.5.
  A round costs a worker about 45 ms of those, beside 460 ms for its transfers.
- **Starting the round without the last worker.** The last of 80 ends 0.01 to 0.18 s after the 97th percentile, and its direct
  delivery would add one R at every site.
- **Half of the blob to each other master.** It would halve the replication, but every commit would wait for the slower master.
- **Redoing a silent worker's finished chunks before the 3 s timeout.** That timeout is most of what such a loss costs. A worker
  that was merely busy would lose its whole partial.

## Trials beside a 2 GB result

`benchmarks.uneven.large_result` reported a p95 of 3.1 and 4.4 s for them. In the second run, the timeline of every slow trial ended
within 0.2 s, and all of them returned at the same moment. The benchmark's two clients share a process, which stalled for 9 s
while it built the 2 GB histogram.
