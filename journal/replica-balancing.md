# Choosing replicas by workers' finish times

## The problem

On 480 workers with 32 TB, half of the events took 60 s, 90% took 119 s, and the query had not ended at 200 s, although every
file had a replica at another site. The leader balanced only the totals of sites. Within a site, a slow worker's chunks could go
only to its neighbors, which read them from that same slow worker.

The virtual-time model did not show this, because a worker's speed did not apply to its file service. With that added
(`is_serving_slowed`), and with chunks that cost more to send than to process, it gives the measured picture: 1.7 times the ideal
time, and slow workers that process a few chunks each and then only send. Traces showed two more causes:

- **The first plan was uneven even among equal workers.** A worker holds 66 replicas and got each with probability one half, so it
  had 33 ± 4 chunks, and the fullest of 480 about 45.
- **Helping made it worse.** Readers took the slow worker's core, its own runs became overdue, and their duplicates read from it too.

## Options

| Option | Outcome |
| --- | --- |
| Sites return the replicated chunks of late workers | Tried earlier (scheduling-model.md): 1.27 to 1.23 on one case, worse on another. No site knows whether the other replica is any better. |
| The leader keeps replicated chunks, and grants them as each worker's queue drains | Not built. Sites would see an overloaded disk only at the end, and unreplicated files would run first, which biases live views. |
| The leader plans over workers, and recalls granted chunks | Chosen. It needs no new message, only each worker's weight and slot time in the events that sites already send. |

A worker's finish time is `(1 - r) * site's + r * own`, where `r` is a transfer's cost over the processing cost, at most 1. With
free transfers only the site's total matters. With costly ones, only the worker's own queue does. Each pass selects the promising moves
with numpy, and applies them one by one. Chains need no code: a worker that has received chunks is the next to give some up.

## Results

`python -m benchmarks.virtual_faults`, time over ideal time, medians of two seeds. The scan cases include about
0.12 for handing over and flushing a 20 MB result, which no schedule avoids. Columns are cumulative.

| Case | Before | Replica balancing alone | And no reads from a slow source that is still computing | Final |
| --- | --- | --- | --- | --- |
| scan | 1.70 | 1.17 | 1.18 | 1.17 |
| scan-throttled | 3.42 | 1.31 | 1.17 | 1.17 |
| scan-throttled-small-reads | 1.54 | 1.16 | 1.17 | 1.16 |
| scan-slow-site | 1.76 |  | 1.17 | 1.18 |
| scan-slow-disk | 1.99 |  | 1.19 | 1.19 |
| scan-half-replicated | 4.67 | 3.25 | 2.11 | 1.92 |
| even | 1.09 |  | 1.09 | 1.08 |
| uneven-disks | 1.14 |  | 1.14 | 1.14 |
| uneven-sites | 1.20 |  | 1.17 | 1.19 |
| uneven-cost | 1.19 |  | 1.22 | 1.21 |
| uneven-speed | 1.24 |  | 1.22 | 1.17 |
| slow-site | 1.10 |  | 1.17 | 1.07 |
| slow-disk | 1.10 |  | 1.28 | 1.10 |
| mixed | 1.22 |  | 1.22 | 1.22 |
| mixed-light | 2.91 |  | 2.80 | 2.78 |
| mixed-heavy | 1.12 |  | 1.19 | 1.15 |
| mixed-large-result | 1.44 |  | 1.41 | 1.42 |
| mixed-large-reads | 3.62 |  | 3.85 | 3.71 |
| large-result | 1.27 |  | 1.30 | 1.28 |
| large-result-paused-worker | 1.43 |  | 1.46 | 1.43 |
| large-result-slow-link | 1.57 |  | 1.61 | 1.58 |

With real processes (two sites of eight one-core workers, two of them running a quarter of the time, 640 files of 500 MB with two
replicas each, page cache warm), alternating, three runs each:

| | Before | After |
| --- | --- | --- |
| With the slow workers | 40.5, 26.7, 27.4 s | 17.2, 18.9, 17.8 s |
| Without them, as the cluster's first query | 22.5, 17.6, 17.0 s | 15.7, 17.9, 14.9 s |
| Time over the perfect schedule | 1.63, 1.37, 1.46 | 0.99, 0.96, 1.08 |
| Read from other workers | 4.4 to 6.2 GB | 0 |

The ratio flatters both versions a little, since its reference query also starts the executors' templates.

## Its cost

The first version took 37 ms of the leader for each submission of 20,000 replicated chunks. The benchmark of many queries did not show it,
because its files have one replica. Sampling 5,000 options per pass gave 22 ms on a loaded machine, and all jobs now share a budget of
a tenth of the leader's time.

## A busy source

Under open traffic on 60 machines, the slowest scans took 8 to 11 s. Their last chunks waited for a worker that was sending other queries'
bytes, although it had no chunk of the scan left. A stalled run is suspended, and suspended time counted only after 3 s. Such a run is now
repeated where its file is. `short-scan-busy-source`, four seeds:

| Cumulative change | Seconds |
| --- | --- |
| Before | 3.9 (2.7 to 8.1) |
| Duplicates at the source | 3.8 (2.7 to 8.1) |
| Also no new reads from that source at its site, and a plan in every tick | 2.4 (2.2 to 2.5), but up to 8.2 with six seeds and other timing |
| Also none from other sites, whose duplicates go to a replica too; eight seeds | 2.4 (2.3 to 2.5) |

The source alone needs about 2 s for its files. This was not measured on machines.

## What failed

| Attempt | Result |
| --- | --- |
| The balancer alone moves replicated chunks, whatever a transfer costs | Near the end, sites then read across the WAN what they stored themselves: `slow-disk` 1.10 to 1.28. Site totals now move chunks too if transfers are cheap. |
| A threshold for recalls in proportion to `r` | With cheap transfers, a difference of 0.6% between sites recalled a chunk. |
| Counting half a run, not half a chunk, as finished at each busy slot | A site that was 20 times slower seemed 8 times slower: `slow-site` 1.14. |
| Ignoring that a chunk runs on one slot of its site | A slow site got the last chunks: `slow-site` 1.13, and 1.08 with it. |

**Wrong guess:** that chunks whose other replica is slow would have to run first to keep freedom for the end. With two replicas, index
order sufficed: all workers' last chunks end within two chunks' time of each other.

## What remains

- With half of the files unreplicated, a worker at a quarter of the speed still bounds the query, at twice the ideal time. It runs its
  chunks in index order, so it spends its first chunks on replicated files.
- The cost of a transfer is a constant, 20 ns per byte, measured on one-core machines. Where sending is much cheaper, neighbors could
  relieve a slow worker of unreplicated files, and they no longer try unless its executor stalls.
- Rates are per job. A new job learns a slow worker's rate within its first chunk.

## Closed groups

The full-size benchmark's replicas form groups of six workers, and on its machines sending a chunk costs a holder more than processing it. No schedule then ends before the slowest group has processed its own files.
With that layout on 60 virtual workers whose speeds have a sigma of 0.3, this bound is 1.17, 1.20 and 1.25 times the ideal time in three seeds, and the query takes 1.08 to 1.09 times the bound.
A tail of 1.15 thus needs replicas that link the groups, or cheaper transfers, and not another schedule.
