# What a non-local read costs

## The problem

One constant, 20 ns per byte, stood for three things: the CPU time at each end of a transfer, a worker's link, and the link between sites.

- On 480 one-core virtual machines, `combinatorics` took 12 to 15 s with 2.9 s of CPU per slot. Three sites ran dry after 2 to 4 s, and only 3 to 5%
  of the bytes crossed sites, because the model gave a site 50 MB/s from all others together.
- Serving costs 13 to 35 ns per byte on those machines, and 1.1 ns on a large server. There, no analysis faster than 33 MB/s per core was ever shared with an idle neighbor.

## Costly chunks and links

The virtual cluster now divides slow chunks with the workers' own rule, and then reproduces that query: 14.8 s, and 16.0 s for an edit. Rows are cumulative
changes. Times of this query vary by 1 to 2 s after unrelated changes.

| Change | Workers; seeds | First run | Edit |
| --- | --- | --- | --- |
| A link has 1 Gbit/s per pair of sites. A file's cost factor no longer multiplies its bytes, and the leader applies it before the first grant. | 240; 1 | 12.3 to 12.5 s | 11.3 to 9.9 s |
| | 480; 1 | 14.8 to 15.3 s | 16.0 to 16.5 s |
| Any idle worker may take a costly chunk, not only the three partners of its root, and a division triggers a plan. | 480; 1 | 15.3 to 14.5 s | 16.5 to 11.8 s |
| Short chunks from other sites are prefetched 0.75 s ahead. `variations` went from 5.8 and 6.1 s to 5.6 and 5.6 s. | 180; 1 | 11.6 to 10.1 s | 11.4 to 11.9 s |
| A run counts the known factors of its chunks. | 180; 3 | 11.3 to 10.7 s | 10.7 to 8.4 s |
| | 480; 1 | 14.7 s | 14.0 s |

The last change fixes a feedback loop: an edit runs its costly files first, which made the fullest site seem 30 times slower, so that it gave away most of its
chunks and was idle for 6 of 11 s. **At 480 virtual workers the gain is within the variation.** The links from the fullest site are saturated from the fourth
second on, and a chunk of 0.12 s occupies a slot at another site for 0.55 s.

On 480 real workers, on other machines than before, `combinatorics` then took 15.0 and 11.0 s against 14.6 and 12.2 s, with 8 and 5% of the bytes from other sites. **That is no
measurable gain, and the target of 8 s is missed.** Half of the workers were done after 7 s, and the last ones were the fullest site's, with one large chunk each.

Ten other workloads of `benchmarks.virtual_faults` were equal or up to 5% faster. Open traffic on 60 virtual workers had a mean of 2.48 and 3.14 s, against 2.66 and 3.30 s, and
2.54 and 3.50 s after further small changes.

## Learning the cost

| Signal | Verdict |
| --- | --- |
| The daemon's CPU time per byte | On the virtual machines it is 6.5 ns of 30; the rest is a tunnel, interrupts and steal. |
| Executors' contention per byte | 11 to 70 ns from the same measurements, depending on the baseline that is subtracted |
| A regression of the machine's counters | Degenerate on a saturated core, where the shares sum to one |
| **The duration of the fastest recent read** | Chosen. It bounds every part of the cost, and load can only raise it. |

| Time over the ideal, two seeds, with a file service of 900 MB/s | Constant | Learned | With one trial read per site |
| --- | --- | --- | --- |
| `mixed-fast-network` | 3.57, 4.15 | 3.13, 2.29 | 2.05, 1.54 |
| `scan-fast-network` | 1.74, 2.10 | 1.74, 2.10 | 1.54, 1.47 |
| `mixed-fast-network-slow-disks` | 6.40, 8.77 | 6.40, 8.77 | not run |
| `scan-half-replicated`, with 80 MB/s | 1.74, 2.47 | not run | 1.89, 2.46 |

Without the trial read, a cluster that only scans never transfers, and so never learns. That read is wasted once per site where transfers are slow.

With real processes on one busy machine, six workers had one core each, and one stored 62 of 72 files of 16 MB. An analysis of 20 ns per byte took 20.9, 20.1 and 20.7 s
before these changes, with no byte moved. It now takes 5.4, 4.8 and 5.0 s, with 75 to 79% moved. One of 4 ns per byte moved at most 1%, and took 7.7 to 9.1 s
against 7.8 to 8.7 s. The versions ran one after the other.

## A slow storage server

With two servers per site and two replicas of each file, a scan takes 1.20 times its ideal time. With one server at a half, a quarter or a tenth of the rate that its
files need, it takes 1.27, 1.27 and 1.36 times. The site's rate and the rule for stalled roots already move those chunks, so rates per server would gain at most 6 to 12%. We did not build them.
