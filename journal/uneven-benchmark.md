# The benchmark of uneven data and open traffic

## Checking every answer

Per-file references for 20,000 files cost about 4 core-hours per seed. The uneven files are instead sequences of blocks from a pool
of 220, with the events of each block permuted. Their bytes differ, but a linear checksum of any coverage is a sum over the pool,
which takes 2 core-minutes.

## Two mistakes

The first `combinatorics` used float32 and just fitted in 4 GiB, so 2d79583 showed no kernel kill: trials had a p95 of 8 s and scans
17 s. With float64 it reproduced the reported failure: 211 kills, 24 s and 154 s.

Returning each chunk's end time in a list, to measure lags, added 0.5 to 1.1 s between the last commit and the client on 600 workers
(22,000 list segments). It is now the option `--lag`. Users' per-chunk lists pay the same.

## Sixty workers did not predict 600 under open traffic

| 600 workers | Trials: median, p95 | Scans: median | Sub-master cores |
| --- | --- | --- | --- |
| b080a59, 180 s | 2.5, 8.8 | 52 | 0.91 to 0.94 |
| a6fb59a, 90 s, after the changes of large-sites.md and last-chunks.md | 1.4, 5.7 | 29 | 0.72 to 0.75 |
| 2d79583, 90 s | 3.8, 24 | 78 | not recorded |

On 60 workers a6fb59a has a scan median of 1.7 s. The cause of the difference is not established. Evidence from the second run:

- One worker of the fullest site, over 15 s: 51% system time, 16% stolen, 13% in executors' user code and 11% in the daemon. The
  machine's own services and tunnel took a third of the core, and executors yield to them because of their nice value.
- TLS handshakes were 10 to 13% of that daemon's samples, so connections to peers are being opened throughout.
- Per slot, 114 s of slot time held 34 s of executor CPU, 36 s of reads (LZMA decoding included) and 8 s of start-up.
- A sub-master's profile was flat: planning 21%, reports 16%.

To try next: idle reclaim of the page cache and the cost of page faults on these machines; fewer non-local reads from workers that are
already saturated; and a measured transfer rate instead of the constant, which kept `medium` from moving any bytes between sites.

## Two clusters of 480 workers disagreed

6ef7fed was far slower than cdf9cfa: trials had a p95 of 5.4 instead of 1.6 s, and three 22 MB queries took 19 instead of 13 s.
The cluster, the seed and the kind of live views all differed, and **neither older version ran on the second cluster. That was the mistake:**
no machine time was left to tell a regression from slower hosts. The first traffic run was cut off, so its queries may also have
run into the next one.

| Test for a regression | Older | Newer |
| --- | --- | --- |
| Virtual, 480 workers, seeds 22 and 12: mean of all queries, cdf9cfa and 6ef7fed | 7.0, 6.5 s | 6.3, 6.3 s |
| The same: trials' p95 | 1.7, 1.7 s | 1.9, 1.4 s |
| 12 local workers, 22 MB: 0b0f531 and 6ef7fed | 3.6, 2.6, 2.3 s | 3.0, 2.2, 2.2 s |
| 24 machines, three at once: the same versions | 11.1, 12.2, 10.2 s | 9.4, 9.4, 9.0 s |

None shows one. None has both sites of 80 workers and the daemons' real CPU time either, so a regression there remains possible.

## 480 workers at 6ef7fed and cdf9cfa

Seconds at 6ef7fed, with seed 22; every run is listed. **Only the targets for bytes are met.**

| Idle cluster | Measured | Target |
| --- | --- | --- |
| `scan`: three columns, with a cold cache | 2.4 | 2 |
| The same, cached | 1.8, 1.4, 1.2, 1.2 | 1 |
| `variations`: 22 MB, with whole live views | 9.7, 8.1, 7.4 | 4.5 |
| From its last chunk to the client | 3.2, 3.1, 2.4 | 1.5 |
| Three at once (`--concurrent 3 --trials`); longest gap between views | 19.6, 18.4; 4.2, 6.5 | 10; 5 |
| Their bytes per query into a sub-master; into the leader, in result sizes | 0.9 to 2.0; 8.9, 8.2 | 3; 12 |
| Trials beside them, p95 | 1.52, against 0.49 when idle | 0.74 |
| Ten at once | None had ended at the timeout of 50 | |
| `combinatorics` | 19.9, 10.3, 8.5 | 7 |

Open traffic comes from Zipf-distributed analysts. Two in three queries are trials on 1 to 100 files, and one user submits six
`combinatorics` queries at once. That analysis takes 47% of the CPU time. Queries are cancelled 20 s after the last arrival. Cells give
the median and p95 of one run. A run before these three was cut off after 100 s, without figures.

| Open traffic | 1.47 per second for 60 s | Repeated | 3 per second for 45 s | Target at 1.47 |
| --- | --- | --- | --- | --- |
| Trials of up to 30 files | 1.3, 5.4 | 1.4, 6.5 | 3.1, 11.1 | 0.5, 1 |
| Scans of whole data sets | 3.6, 13.8 | 4.3, unfinished | 11.6, 32 | p95 3 |
| The six `combinatorics`, median | 53 | | | 15 |
| Longest gap between views | 10.4 | 20.5 | | 5 |
| Queries that did not complete | 4 | 19 | 17 | |

Clusters and seeds differ too much to compare versions across them. The only comparison on one cluster of this size is between the
previous release and cdf9cfa, which lacks later changes to scheduling and merging. It used seed 12, `--progress-only` and 90 s of traffic:

| Case | cdf9cfa | Previous |
| --- | --- | --- |
| `scan` | 2.0, 1.9, 1.1 | 2.5, 1.4, 1.0 |
| `variations` | 7.1, 5.8, 5.4 | 6.8, 4.9, 4.9 |
| Three at once; trials beside them, p95 | 13.0; 0.65 | 16.4; 3.06 |
| Their MB into the first sub-master; into the leader | 108; 574 | 1,534; 692 |
| Traffic: trials | 0.49, 1.6 | 0.55, 2.1 |
| Traffic: scans | 1.4, 7.7 | 1.9, 6.2 |
| Traffic: the six `combinatorics` | 25, 28 | 58, 63 |
| Traffic: mean of all queries; longest gap between views | 2.9; 3.9 | 5.8; 14.4 |

## 24 workers, against the previous release

Seconds at 2ef73d7, with seed 21. Both versions ran on the same machines, and got queries alternately. Sites of four workers have no
second reduce stage.

| Case | Current | Previous |
| --- | --- | --- |
| `scan`, cached; mean of 8 | 0.66 | 0.62 |
| `variations --progress-only`; mean of 6 | 4.3 (3.5 to 5.4) | 4.5 (3.7 to 5.8) |
| Three at once | 9.4, 9.4, 9.0 | 11.1, 12.2, 10.2 |
| 200 MB | 16.0, 15.8, 15.5 | 16.0, 15.1, 16.7 |
| Its longest gap between views | 13.7, 9.5, 6.7 | 8.9, 6.4, 4.6 |
| Traffic for 45 s, one run: trials; scans (median, p95) | 0.50, 2.4; 0.77, 2.0 | 0.50, 2.2; 1.3, 2.5 |
| Its mean of all queries; longest gap between views | 2.7; 11.5 | 4.2; 27.0 |

## 480 workers at cfeec5f

With both versions on one cluster, there is no regression in traffic; docs/benchmarks-scale.md has the figures. Three machines were lost
during the fourth of six runs, so whole data sets rightly ended `incomplete` from then on. In those three runs, trials of up to 30 files had a
median and p95 of 1.4, 9.3 and 0.8, 9.3 s with 0b0f531, and 0.85, 4.0 s with cfeec5f. Three queries at once could not be measured either.
The fault run was meant to kill only the leader, but its script killed all three masters.
