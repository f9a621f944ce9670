# Comparing with the peers

docs/benchmarks.md has the method and the current figures. This page has the ways in which the comparison misled us.

## coffea's memory

Its peak on the typical query was 6.9 GB in one invocation and 11.6 GB in another, so livehist's share was 40% or 23% of
it, against a target of 33%. Memory was sampled only at whichever reduction fan-in had won a single timed run. It is now
sampled at each, three times:

| Fan-in | coffea (GB) | livehist's 2.54 GB, of the median | Seconds while sampled |
| --- | --- | --- | --- |
| 2 | 6.28, 6.31, 6.40 | 40% | 7.8, 7.7, 7.1 |
| 4 | 6.95, 6.79, 6.80 | 37% | 7.6, 7.6, 6.7 |
| 20 | 12.63, 11.76, 12.77 | 20% | 10.7, 7.1, 12.1 |

The fan-in explains the spread. The target is met only against coffea's worst setting, so **it is missed**. The bare loop
needs 2.2 GB, which is itself a third of coffea's.

## Warm-up

Up to 2edc53b, livehist ran each query once before it was timed, and a peer only its first query. On narrow files the first
round also ran every query to choose a chunk size, and coffea was much faster in that round:

| coffea, seconds | Q5 | Q6 | Q7 | Q8 |
| --- | --- | --- | --- | --- |
| First round | 1.81 | 3.90 | 3.03 | 2.72 |
| Second and third | 2.84, 2.48 | 6.25, 6.63 | 3.98, 3.61 | 4.74, 4.86 |

The likely cause is the [cost of fresh memory](executor-start.md) while its heaps grow. uproot and RDataFrame showed no such
pattern. The medians give 3.3x, and coffea's best runs 2.7x, which is the reported figure. Every engine now warms up on
every query. The comparison has not been repeated since that change, so its effect on wide files is unknown.

## Noise

| Figure | ef1c0e6 | 2edc53b | Why this is no gain |
| --- | --- | --- | --- |
| Compiled against the fastest peer, narrow files | 1.96x | 2.01x | The CPU family differs, and the three rounds gave 2.03, 2.01 and 1.95. |
| Cold read of narrow files | 193 MB/s | 395 MB/s | The first figure came from a busy machine. On an idle one, 04acd23 reads 339 to 370 MB/s. |

One invocation once printed nothing within its time limit of 240 s. No hang occurred in a run of every section at 2edc53b.

## The run at 3b90b6d

This is the first run in which every engine warms up on every query.

- Compiled analyses on narrow files fell from 2.01x to 1.85x, although livehist was as fast or faster on each query but Q5
  (279 against 276 ms). The peers gained more: uproot's Q5 took 622 ms instead of 763. The host and the warm-up both differ.
- The cold read of narrow files gave 220 MB/s instead of 395. From the page cache, twelve files in a row ran at 283 to 312
  MB/s and the next four at 437 to 458, which points to the host. It was not repeated.
- The bare-loop section first ran beside a simulation on the other 16 cores, and gave 85% (awkward) and 81% (compiled) on
  long runs, 73% and 67% on short ones. It was repeated once on the quiet machine: 99% and 88%, 87% and 79%.
