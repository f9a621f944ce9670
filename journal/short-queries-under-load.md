# Why scans waited on 480 workers

## A worker that only serves

In open traffic, whole scans took 3.8 s in the median and 16 s at p95. The execution logs of the two slowest show 99.7% of their calls early, and the rest at a
few workers of the fullest site. The worst of those sent 21 to 35 MB/s to readers of other users' long queries, which took its only core: its executors got 1 to 9% of it.

Priorities order a worker's slots, but its file service ran above all of them. That is a priority inversion, and it feeds itself, since a worker that seems slow
gives away more chunks.

| Option | Verdict |
| --- | --- |
| Raise the CPU priority of short jobs' executors | Needs a privilege that workers lack |
| Recall the long jobs' reads from that worker | Takes two levels and several seconds, and readers at other sites are not covered |
| Delay each read by a fixed time | Bounds nothing, since dozens of reads are in flight |
| **Hold long jobs' reads while a short job is starved** | Chosen: for up to 2 s, half of the time, and not a job's first four reads |

The virtual cluster cannot show this, because it charges a transfer's CPU time after the fact. Its effect has not been measured by itself. The one later run of that traffic
collapsed behind [one slow holder](slow-holders.md).

## The cached scan

It took 1.2 to 1.6 s on 480 workers, with a target of 0.8 s. With grants by reference, the first grant leaves after 0.02 to 0.04 s instead of 0.1 s, and it takes
1.16 to 1.32 s. Before that change, the first calls started after 0.2 s, and the result reached the client 0.18 s after the last.
Between these, the fullest site needs about twice the mean time per worker, so only caches at other sites could give 0.8 s.

| Design, on 120 virtual workers | Six runs of the scan |
| --- | --- |
| Partners within a site | 1.39, 1.16, 1.18, 1.13, 1.16, 1.13 s |
| Placement between sites also expects cache hits | 1.39, 1.86, 1.85, 1.92, 1.10, 1.11 s |

The second design pays for three runs of misses, and then gains 2%: the chunks that move differ from run to run, and each hit still checks its file across the WAN.
It was not committed.

## Trials

Five of the eight slowest trials of a virtual run, including the five slowest, have 22 MB results. Their chunks end after 0.3 to 1.05 s, and the result needs 1.1 to 1.4 s more over
links of 1 Gbit/s. No order of chunks brings the p95 to 1 s.

## Few workers and many jobs

With 60 jobs on six workers of two slots, each withheld job waited for 59 packets of 2 s. Packets now shrink so that a round takes 3 s. The age of views fell
from 2.5 to 1.2 s in the median and from 7.7 to 3.8 s at p95; the oldest was 9.4 and 11.8 s. These are single runs.

## A recall that came too late

A chunk that the leader had recalled just after its start stayed marked as leaving the site, so the site never duplicated it. It then waited 7 s for a busy source that had
run out of chunks itself.
