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
