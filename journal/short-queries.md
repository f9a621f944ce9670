# Short queries on one large worker

At d0e869d, compiled analyses of narrow files were 1.85x the fastest peer, against a target of 2x. A bare loop took 34 ms for
Q1 and the cluster 71 ms, and the difference was about the same for every query.

Figures are for 16 slots on 16 cores of a shared AMD EPYC VM. The versions stayed up side by side and took turns query by
query, 25 to 101 times. A gain is the median ratio of those pairs. Gains under 2% are noise.

## Where the time went

| Part of Q1 | ms |
| --- | --- |
| From `submit` to the first chunk | 11 |
| Executors busy | 35 |
| Gaps between packets, and the tail | 11 |
| From the last chunk to the result, with five fsyncs | 14 |

A trace of context switches showed what the profiles had not: **the worker daemon was busy nearly throughout the gaps.** Each
of 50 packets cost it 0.7 ms, spread evenly over its code, and slots that finished together waited for each other.

## Provisional packets

An unmeasured job began with one chunk per packet, and 64 chunks were gone before a measurement could help.

| Option | Q1 | Q4 | Q5 | Verdict |
| --- | --- | --- | --- | --- |
| First packets of four chunks | 1.13 | 0.96 | 0.91 | Cores differ in speed, and a heavy job would be unbalanced for minutes. |
| First packets of two chunks | 1.07 | 1.04 | 1.03 | The same risk |
| Executors take chunks from a shared counter (prototype) | 1.23 | 1.03 | 1.06 | The upper bound. Speculation, fair share and leases would need packets of several slots. |
| Equal shares, whose unstarted chunks are released to an idle slot or after 0.25 s | 1.17 | 1.03 | 1.05 | **Chosen.** It reuses `chunk_limit`, and released chunks are requeued like any others. |

The last two rows include the shared reports and the client's call from the next table. On wide files, with inlining too, Q1, Q5
and Q7 gained 1.24, 1.17 and 1.09. The worker's CPU time for the narrow Q1 fell from 41 to 17 ms.

Only first packets can be released. An [earlier attempt](cluster-overhead.md#what-failed) shortened any packet, and each
shortened packet then shortened another.

They apply only where one worker runs a site's only job. With several workers they would delay first views and stealing by
up to 0.35 s, and no large cluster was available to measure that.

**Cost:** finished chunks stay in their executor until its current chunk ends. With one blocked chunk among 96 of 3 ms, an
independent check found up to 30 others unsaved, against 7 before. Those are at most 0.35 s of one slot's work.

## Smaller changes

| Change | Its own gain | Kept |
| --- | --- | --- |
| The chunk plan as a table, with `Chunk` objects made per grant | 20,000 files: 48 to 23 ms; with two replicas on 1,200 roots 121 to 35; with ten chunks each 368 to 162 (medians of five, alternating) | yes |
| A new manifest stays in the leader's cache | Saves its decoding: 18 to 51 ms for those files | yes |
| numpy's array seeding as a kernel | 1.07 and 1.02 on long runs of Q1 and Q4; no seeding at all gives 1.07 and 1.05 | yes |
| The same through `random.getstate` | 1.01, 1.00 | no |
| Inlining helpers that call no other helper | Loops on one core: Q5 1.04, Q6 1.10, Q8 1.05. Q6 through the cluster: 1.04. | yes |
| Packets of at least 0.2 s for one worker's only job | 1.09 and 1.05 on single passes of Q1 and Q4; 1.00 to 1.05 on long runs (11 to 13 pairs) | yes |
| Cached digests of plain functions | The client's bundle: 2.7 to 3.7 ms before, 2.1 to 2.3 after | yes |
| No report per packet while the sub-master knows of an idle slot | 15% of the sub-master's CPU time; the query's time is within the noise | yes |
| No thread per client call | 0.7 ms in the trace | yes |
| Read tracking without generators, and a shortcut in the import check | Together 1.02 on the long Q1 | yes |
| One task runs a slot's consecutive packets | 0.99 to 1.01 | no |

**Wrong guess:** the seeding kernel had been removed because its own timer showed 2% of Q1. End to end it gives more.

On another VM, `benchmarks.peers --rounds 1` alternated five times between d0e869d and 80c4aaa, with new files. Geometric means of
five compiled queries in ms; **every pair of ranges overlaps**:

| | d0e869d | 80c4aaa |
| --- | --- | --- |
| Narrow | 231 (215 to 262) | 220 (202 to 237) |
| Wide | 85 (82 to 91) | 81 (77 to 88) |
| Long runs over 1,600 files | 2,019 (1,909 to 2,191) | 1,971 (1,757 to 2,077) |

Against the peers, narrow files gave 1.93x before provisional packets, 2.06x at a145681 and 2.19x at 2a86fde. The code gained
5 to 7%; the rest of the rise from 1.85x is the peers' slower times on that day's host.

Against the bare loop, long compiled runs gave 87% at a145681 and 97% at 2a86fde, of which the last three changes explain about
5 points. Side by side, Q1 reached 89% and Q4 94%. Two rounds on the other VM gave 95% and 96%; four more passed their limit of
130 s while its host was overloaded.

## What failed

| Option | Result |
| --- | --- |
| Pinning executors, or daemons, to cores | 1.00 |
| Huge pages for the daemons' whole heap; for the executors' | 1.01; 1.02, and it ends the sharing of the template's pages |
| Queueing packets before the first measurement | 0.99 to 1.03 |
| Memory-mapped baskets | 1.04 in the bare loop, but a truncated file would raise SIGBUS |
| Reading by column and swapping bytes by basket | 1.00 to 1.06 by query; it gives up reads in file order |
| Six other builds of libzstd | None was consistently faster than the zstandard wheel. |
| SLP vectorization; 32-bit list indexes; a scratch bin per bin for converted fills | No gain beyond that of inlining |

Not built: small results inside the commit's record, which would save the master's blob write, about 3 ms. It changes a stored
format, and no power-loss test was available.
