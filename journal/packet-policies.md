# Packet size, locality and stragglers

Are our packet size and locality rules better than PROOF's and than simpler ones, and where do they fail?

## Model

In 2d79583, `python -m benchmarks.packet_policies` runs the production servers in virtual time and replaces one rule at a time. Six
sites, 40 ms apart, have ten one-slot workers each. By default there are 6,000 files of 0.1 s and 0.9 MB, a quarter of
them with a second replica. Reads queue at the disk (200 MB/s), the serving worker (80 MB/s) and the link (125 MB/s). A
remote read takes two round trips. A packet costs 1 ms plus 2 ms per MB of result. Connection set-up, executor start-up
and the daemons' CPU time are not modelled, and results do not compete with event data for a link.

The ideal time is total cost over total speed. It omits about 0.4 s of submission and commit, the flush of a large
result and the disk limits, which is why no policy comes near 1 on the light, large-result and large-read workloads.

PROOF's packets never span files, so on files this small all its rules reduce to `one-file`. The `proof-*` columns let
them span files, and every column keeps our prefetch and speculation. `proof-adaptive-1s` lowers the minimum packet time
from the default of 3 s. `local-first` reads remotely as soon as nothing local is left, with no threshold or cap.

Time / ideal time, median (maximum) of five seeds:

| workload | livehist | one-file | proof-fixed | proof-adaptive | proof-adaptive-1s | local-first | local-only |
| --- | --- | --- | --- | --- | --- | --- | --- |
| even | 1.10 (1.10) | 1.13 (1.14) | 1.17 (1.20) | 1.29 (1.38) | 1.12 (1.24) | 1.08 (1.08) | 1.26 (1.28) |
| uneven-disks | 1.16 (1.17) | 1.24 (1.24) | 1.23 (1.25) | 1.34 (1.40) | 1.15 (1.17) | 1.10 (1.11) | 3.30 (3.35) |
| uneven-sites | 1.29 (1.31) | 1.30 (1.32) | 1.20 (1.23) | 1.56 (1.67) | 1.33 (1.35) | 1.24 (1.24) | 2.05 (2.26) |
| uneven-cost | 1.21 (1.25) | 1.21 (1.29) | 1.20 (1.39) | 1.64 (1.67) | 1.30 (1.36) | 1.20 (1.31) | 1.48 (1.66) |
| uneven-speed | 1.18 (1.19) | 1.19 (1.21) | 1.25 (1.34) | 1.43 (1.52) | 1.20 (1.23) | 1.19 (1.22) | 2.63 (6.18) |
| slow-site | 1.15 (1.17) | 1.20 (1.22) | 1.12 (1.15) | 1.24 (1.46) | 1.15 (1.17) | 1.12 (1.14) | 1.35 (1.44) |
| slow-site-large-result | 1.37 (1.44) | 1.68 (1.69) | 1.32 (1.36) | 1.51 (1.64) | 1.30 (1.36) | 1.35 (1.36) | 1.64 (1.68) |
| slow-disk | 1.14 (1.15) | 1.17 (1.20) | 1.25 (1.31) | 1.34 (1.54) | 1.18 (1.25) | 1.14 (1.18) | 1.30 (1.35) |
| mixed | 1.19 (1.24) | 1.28 (1.34) | 1.23 (1.36) | 2.02 (2.11) | 1.27 (1.38) | 1.18 (1.31) | 3.52 (5.05) |
| mixed-light | 2.17 (2.32) | 2.44 (2.60) | 2.27 (2.50) | 4.00 (5.81) | 3.01 (3.18) | 2.12 (2.17) | 5.00 (6.36) |
| mixed-heavy | 1.12 (1.17) | 1.13 (1.25) | 1.17 (1.33) | 1.17 (1.38) | 1.12 (1.29) | 1.12 (1.30) | 2.78 (3.60) |
| mixed-large-result | 1.41 (1.43) | 1.86 (1.87) | 1.43 (1.63) | 1.70 (2.15) | 1.39 (1.58) | 1.38 (1.44) | 3.96 (5.28) |
| mixed-large-reads | 2.17 (2.39) | 2.83 (2.88) | 2.18 (2.38) | 2.32 (2.47) | 2.23 (2.44) | 3.08 (3.58) | 3.94 (5.43) |

## Conclusions

- Our size rule beats PROOF's adaptive default everywhere: a 3 s minimum is too long for a 10 s query. With a 1 s
  minimum it is close to ours, except on the light query, and issues 40% as many packets.
- The fixed rule is close too, and better with uneven sites. Its first view comes later: 1.21 s against 0.88 s.
- One file per packet fails with a 20 MB result, which it hands over after every file.
- **Our locality rule is not faster than strict local-first** unless reads are large (2.17 against 3.08). Elsewhere it
  loses up to 0.06 and moves fewer bytes between sites (`mixed`: 1.6% against 2.7%). We keep it for the large reads.

## What the comparison found

We expected to win. The first run lost to local-first on most workloads, and with real processes a 15 s query with one
slow disk had not ended after two minutes. Each gain is that of the change alone, except where it says "then".

| Cause | Change | Gain |
| --- | --- | --- |
| Idle workers and duplicates read the slow disk too, and the reads timed out | The sub-master reports slow roots, and the master grants other replicas | `slow-disk` 16.85 to 1.50 |
| A duplicate on the same replica hid the straggler from the master | Only one on another replica does | Then 1.50 to 1.14; worst `uneven-speed` 2.34 to 1.23 |
| A slow site kept a short queue, although each chunk took 2 s | The recall counts the time of the last chunk | `slow-site` 1.26 to 1.17 |
| The remote window drained before its refill, and the last 2 s were never shared | A window of 1 s or 60 MB, from a gain of 0.3 s | `uneven-sites` 1.53 to 1.28 |

`benchmarks.faults` then showed a paused worker adding 20 s in one run. The model reproduced it with four workers per
site, a 20 MB result and a 14.3 s query. These changes were added in order; times are the worst of 40 seeds.

| Cause | Change | Gain |
| --- | --- | --- |
| Every worker of the site waited for the paused one's disk, and a site without idle slots skipped the search for overdue packets | Always search | Paused worker 34.9 to 18.2 s; slow site 20.4 to 21.9 s |
| A chunk was duplicated only once, even if that duplicate was discarded | Duplicate again while all holders are overdue, up to three sites | Slow site 21.9 to 20.4 s |
| A claim waited for the next heartbeat, so both sites merged the chunk, and the loser dropped its unsaved work (178 chunks redone) | Report at once while duplicates run | Slow site 20.4 to 18.2 s; slow disk 16.7 to 15.6 s |

The last change shortens the race to one round trip. Removing it requires holding a contested chunk's outputs apart
until the master has confirmed the claim. The race costs time, never correctness.

## The heavy query after a failover

On 600 machines it took 1.75 times CPU time per slot, and 1.31 times slot time per slot. No trace of that run was kept.
`benchmarks.virtual_faults` replays its sequence, and reached 1.24. Printing each site's queue and busy slots showed three causes.
Figures are time / ideal for `heavy-one-site-restart`, median of four seeds, with each change added to those above it.

| Cause | Change | Gain |
| --- | --- | --- |
| A worker that was returning to its own sub-master ignored packets, but each recreated an empty job, so it idled for the whole 10 s drain timeout. Its site fell that far behind. | Return once no chunk is held | 1.235 to 1.186 |
| The recall counted a chunk's time twice, so 500 idle slots left the last 3 s of a queue alone | Count only the difference between the sites | 1.171 |
| Sites helped only once their queues were empty, when the 60 MB window fed a third of their slots | Begin when the spare time needs half of the window; issue remote chunks first | 1.127; `heavy-uneven-sites` 1.22 to 1.10 with the previous change |

- Early recalls without a minimum of 1.5 s to spare gave 1.118, but `mixed-light` went from 2.21 to 2.49.
- The second change at first let a slow site recall chunks that it would finish later. No workload showed it; a unit test does.
- Early recalls cost traffic: 3.0% of bytes instead of 1.9%, and 1.2% instead of 0.4% without faults. `mixed-heavy` gained nothing
  (1.12 to 1.14 over eight seeds).
- Without faults the ratio stays at 1.09. Most of that is the last 1.5 to 4 s chunks, whose cost is unknown until they have run.

The same traces explained a `slow-disk` seed at 1.82. The disk's own worker never finished a packet, and remote readers did not count
as evidence, so the root was never marked slow. They now count if a local reader is overdue too: worst of 40 seeds, 1.82 to 1.21.

## The slow link

It seemed to have regressed from 1.23 to 1.28 (04acd23, two runs) to 1.23 to 1.49. **It had not.** Over 32 simulated queries of 900
to 1,675 files, it added 2.2 to 6.1 s at 04acd23 and 2.1 to 6.1 s at 360e978. The last batch takes 3.2 s, and waits for up to another
3.2 s if a live batch has just started. The two early runs had missed that phase.

Now such a site gets no live credit in the last two transfer times, and no replicated chunks in the last one. The two rules were not
measured apart.

| Added seconds | Before | After |
| --- | --- | --- |
| Simulated, 32 queries: median (range) | 2.9 (2.1 to 6.1) | 1.0 (0.1 to 2.7) |
| Real processes, 16 s query, six rounds in alternating pairs | 3.3 (1.5 to 5.1) | 0.7 (-1.0 to 2.0) |
| The same, 9 s query | 3.9 (1.2 to 4.6) | 2.4 (0.8 to 3.8) |

A short query ends before its slow site has delivered once. Remembering a link's rate between jobs would help, and is not built.

## Pull latency

`python -m benchmarks.pull_latency --files 10000` makes 10,000 slots pull once a second. A pull costs a sub-master about
0.3 ms with one query and 0.45 ms with ten, spread evenly over the transport, the ledger and job selection. Ten queries
keep it about 75% busy, so queueing sets the p99, at 25 to 63 ms throughout the run. Single runs, against 8 to 17 ms
(one query) and 85 to 111 ms (ten) before any change:

| Change | One query | Ten queries | Kept |
| --- | --- | --- | --- |
| Search for overdue packets less often at a large site | 5.9 ms | 96 ms | Yes |
| One limit on periodic flushes for all jobs | 7.5 ms | 41 ms | Yes |
| A garbage collection threshold of 20,000 | 8.1 ms | 85 ms | No |

## Rejected

| Option | Result |
| --- | --- |
| Read from another worker's disk after 0.05 s instead of 0.3 s | `even` 1.10 to 1.07, but the model omits the TLS connection that each such read may open |
| A remote window of 60 MB for every job | `mixed-large-reads` 2.0 to 2.4; the window now shrinks for jobs that read fast |
| An eighth of the remaining time per packet | `uneven-speed` 1.23 to 1.17, but `mixed-large-result` 1.40 to 1.52 |
| Half of the remaining time, or packets of at most 0.5 s | Within 0.05 on all but the large reads, and within the spread between seeds |
| At most 16 workers delivering small final partials at once | Pull p99 of 21 to 109 ms with ten queries, which ended up to 1.5 s later |
