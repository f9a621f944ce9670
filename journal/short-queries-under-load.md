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

## Moves that cost more than the scan

On 480 machines, a partner's first read from a neighbor took 0.4 to 0.7 s, for chunks of 5 ms. `benchmarks.virtual_traffic --connection-seconds 0.4` reproduces that. These are means of four edits of the scan in
each of two seeds, on 120 virtual workers. The first run, which moves nothing, takes 1.40 s.

| Design | Seconds |
| --- | --- |
| Before | 1.59 |
| An idle holder repeats the last 0.1 s of chunks at any reader | 1.43 |
| Partners connect to their sources in advance | 1.43 |
| **Both** | 1.32 |
| Connections cost nothing, with or without either | 1.17 |

Even then the fullest site computes from 0.1 to 0.95 s. Its unreplicated files alone are 1.4 times an equal share, and the smallest site is done at 0.4 s.

## Combinatorics

Traces of every grant showed two faults, each of which could make an edit as slow as a first run:

- **An edit started with the rate of its predecessor's last chunks,** which are the costly ones: 57 µs per event instead of 2.4. The leader then planned a third of all chunks for other sites, and took seven seconds to undo that.
  It now remembers the rate of a job's first half.
- **A run that ended at a divided chunk blamed the file before it.** The subchunks then had no cost factor, made each of their workers seem slow, and moved back and forth one at a time for 2.5 s.

| 120 virtual workers, means of four seeds; 5.4 s of CPU time per slot | First run | First edit | Second edit |
| --- | --- | --- | --- |
| Before | 10.7 | 8.3 | 7.4 |
| **Both fixes,** and a prior for a site's rate that grows with its slots | 10.5 | 7.7 | 7.4 |
| Also a packet at once for a large chunk that has moved to a worker with a long queue; not kept | 10.6 | 7.8 | 7.3 |

A first run is at 7 s as far as an edit. Its tail consists of costly files that nothing distinguishes before they run: each needs 1.5 s to be noticed, 0.3 s to be timed and 0.4 s to be spread, and some follow another on one worker.
A link of 1 Gbit/s feeds only five cores with ordinary chunks of this query, so a larger cluster can move little but its costly files.

## A large query behind short ones

With four users who each keep a query of 0.4 s running on six virtual workers, a new large query had its first view after 6.4 and 9.5 s, and none in four other runs of 10 s. Its floor of one slot was spread over all workers,
and every arrival suspended its runs. The longest-starved job now competes with the short ones, and that view takes 3.5 to 5.0 s.

| Promotion | Busy users' shares, three seeds | Mean beside an endless query, two seeds |
| --- | --- | --- |
| None | 0.53 to 1.36 | 5.3, 6.1 s |
| Of any job | 0.56 to 1.97: a user with eight queries always has a starved one | |
| Unless its user has a lead | 0.77 to 1.20 | 6.2, 7.2 s |
| **And for at most 1.5 s of the cluster per finished chunk** | Not repeated | 5.9, 6.4 s |

Trials in open traffic were unchanged.

## All of these on 480 virtual workers

With first connections of 0.4 s and one seed, two edits of the scan took 2.00 and 1.75 s before, and 1.44 and 1.52 s after. `combinatorics` took 14.2, 14.0 and 11.6 s, and now 12.8, 9.3 and 9.4 s.

**On 480 machines, neither gain was visible.** In one run each, on other machines than before, edits of the scan took 1.37 to 1.51 s against 1.16 to 1.57 s, and `combinatorics` 14.4 and 11.6 s against 15.0 and 11.0 s.
The last workers were all at the fullest site, and at most 3% of the bytes crossed sites. In traffic, scans took 12 s at p95 against 16 s. The model thus still lacks whatever slows that site's machines.
