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

## 660d544 against the release 2d79583

The release's comparison flattered livehist in three ways: every peer reopened its files in each query, the cluster had one
worker, and the means omitted Q2, Q3 and Q8. With its trees kept open, uproot runs Q1 on wide files in 52 ms instead of 2.9 s.

Both commits ran alternately with four workers of four slots, by the method of docs/benchmarks.md. The figures published with 0.0.3
are this run's. A time limit ended it in the third round. Milliseconds by round, on wide files:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean | Mean of first runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2d79583, awkward | 43 / 37 / 44 | 61 / 58 / 64 | 73 / 68 / 80 | 67 / 58 / 71 | 149 / 136 / 161 | 416 / 371 / 412 | 224 / 208 / 243 | 327 / 274 / 327 | 125 / 112 / 131 | 211 / 184 / 218 |
| 660d544, awkward | 136 / 141 | 153 / 182 | 147 / 193 | 167 / 205 | 226 / 341 | 456 / 625 | 296 / 385 | 382 / 472 | 222 / 281 | 239 / 306 |
| 2d79583, compiled | 43 / 42 | 61 / 58 | 105 / 70 | 93 / 61 | 114 / 80 | 251 / 152 | 173 / 120 | 133 / 99 | 107 / 79 | 553 / 421 |
| 660d544, compiled | 126 / 174 | 149 / 217 | 171 / 234 | 158 / 204 | 180 / 259 | 276 / 387 | 251 / 291 | 227 / 300 | 186 / 251 | 439 / 628 |

On narrow files:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean | Mean of first runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2d79583, awkward | 56 / 58 / 68 | 156 / 135 / 169 | 223 / 191 / 250 | 203 / 164 / 214 | 441 / 370 / 483 | 2,256 / 2,220 / 2,118 | 842 / 752 / 809 | 1,040 / 791 / 795 | 369 / 323 / 377 | 487 / 425 / 492 |
| 660d544, awkward | 139 / 232 | 274 / 414 | 317 / 484 | 254 / 373 | 558 / 639 | 2,320 / 2,697 | 936 / 1,244 | 1,069 / 1,358 | 501 / 688 | 558 / 746 |
| 2d79583, compiled | 79 / 60 | 187 / 145 | 295 / 206 | 179 / 150 | 240 / 211 | 636 / 602 | 429 / 414 | 449 / 309 | 263 / 214 | 745 / 545 |
| 660d544, compiled | 144 / 174 | 218 / 291 | 325 / 416 | 254 / 336 | 377 / 452 | 768 / 1,124 | 535 / 767 | 466 / 645 | 342 / 453 | 635 / 822 |

- **A warm query is about 80 ms slower** in round 1, whatever its length. The likely cause, not profiled here, is that every
  query now gets new executors. First runs, for which the release also started executors, differ far less.
- The typical query took 1.29 s against 1.22 and 0.89 s, and its peak memory rose from 3.17 to 3.75 GB. That is 53% of coffea's
  7.10 GB below, so with four workers both commits miss the target of 33%.
- The vCPUs waited for the host for 37 s (release and peers) and 0.3 s (660d544) in round 1, and 79 and 48 s in the shorter round 2.

The one-file query ran alternately on another machine, with 648d2db for the figures in docs/benchmarks.md. The release took, in ms:

| Case | One site | Six sites |
| --- | --- | --- |
| Unchanged code | 43 / 41 / 30 | 91 / 83 / 97 |
| Newly edited code | 94 / 97 / 79 | 178 / 186 / 199 |
| A cluster's first query (one run) | 606 / 510 / 379 | 356 / 338 / 367 |

Reading every column from a cold disk is unchanged within the noise, so docs/benchmarks.md keeps the three series of 3b90b6d or
earlier. Wide and narrow files gave 272 and 298, then 242 and 293 MB/s on the release; 224 and 255, then 286 and 450 on 648d2db.

## The figures published with 2d79583

They are from 2a86fde; those of memory, the one-file query and the main job are from 3b90b6d or earlier. livehist had one worker of 16
slots, and other work ran on the machine. Times are medians and ranges of three rounds. The bare loop has not been measured since.

### Summary

Ratios are geometric means over ADL queries 1, 4, 5, 6 and 7. The page cache is warm, the files are local, and the column cache is off.

| Case | Target | Measured | Met |
| --- | --- | --- | --- |
| Awkward code against tuned coffea, wide files | 10x | 30x | yes |
| The same, narrow files | 2x | 3.1x | yes |
| Compiled analyses against the fastest peer, wide files | 3x, none slower | 5.2x; at least 3.8x | yes |
| The same, narrow files | 2x, none slower | 2.19x (2.13 to 2.29 by round); at least 1.23x | yes |
| Typical query against tuned coffea | 2x | 3.9x | yes |
| Its peak memory | 33% of coffea's | 1.99 GB: 28% of coffea's fastest setting, 31% of its leanest | yes |
| Cluster throughput against a bare loop, runs of 2 to 8 s: awkward | 90% | 91% (75 to 110 by round) | yes, in the median |
| The same, compiled | 90% | 97% (88 to 115 by round) | yes, in the median |
| The same, runs of 0.1 to 4 s | | 83% awkward, 88% compiled | |
| One-file query: one site; six sites; edited code | 100 ms; 500 ms; 1 s | 43 ms; 87 ms; 175 ms | yes |
| Every column from a cold disk, wide files | 220 MB/s per core | 320 MB/s (178 to 403 by series) | yes, in the median |
| The same, narrow files | 220 MB/s per core | 433 MB/s (258 to 462 by series) | yes |

### ADL queries

Milliseconds from submission to result. Wide files:

| Query | livehist, awkward | livehist, compiled | coffea | uproot pool | RDataFrame | coffea / awkward | Fastest peer / compiled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 | 55 (42 to 85) | 56 (42 to 78) | 4,925 (3,975 to 4,963) | 2,916 (2,736 to 2,956) | 368 (348 to 410) | 90.3 | 6.58 |
| Q2 | 77 (66 to 103) | 74 (57 to 95) | 4,244 (2,932 to 4,641) | 3,282 (3,068 to 3,453) | 380 (363 to 412) | 55.0 | 5.12 |
| Q3 | 91 (82 to 120) | 85 (72 to 135) | 4,979 (3,254 to 5,190) | 3,767 (3,092 to 4,031) | 497 (456 to 535) | 54.7 | 5.89 |
| Q4 | 96 (71 to 111) | 79 (57 to 94) | 4,098 (3,916 to 4,951) | 3,102 (3,037 to 3,213) | 399 (337 to 421) | 42.6 | 5.05 |
| Q5 | 171 (137 to 190) | 89 (68 to 115) | 4,021 (3,563 to 4,503) | 3,408 (3,249 to 3,607) | 529 (517 to 596) | 23.6 | 5.92 |
| Q6 | 453 (361 to 504) | 184 (149 to 198) | 5,128 (3,853 to 6,521) | 4,281 (3,584 to 4,538) | 692 (674 to 704) | 11.3 | 3.77 |
| Q7 | 254 (208 to 291) | 148 (116 to 162) | 5,863 (5,233 to 7,134) | 3,658 (3,580 to 3,669) | 771 (689 to 790) | 23.1 | 5.20 |
| Q8 | 342 (288 to 383) | 127 (100 to 142) | 6,429 (4,855 to 6,851) | 3,985 (3,584 to 4,117) | 629 (586 to 634) | 18.8 | 4.95 |

Narrow files:

| Query | livehist, awkward | livehist, compiled | coffea | uproot pool | RDataFrame | coffea / awkward | Fastest peer / compiled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 | 65 (57 to 83) | 69 (60 to 87) | 212 (195 to 233) | 85 (74 to 101) | 198 (193 to 205) | 3.3 | 1.23 |
| Q2 | 160 (146 to 183) | 163 (146 to 179) | 536 (514 to 549) | 200 (184 to 220) | 546 (476 to 618) | 3.4 | 1.23 |
| Q3 | 247 (239 to 259) | 243 (218 to 257) | 622 (617 to 743) | 314 (298 to 365) | 839 (763 to 960) | 2.5 | 1.29 |
| Q4 | 186 (176 to 226) | 166 (156 to 195) | 588 (465 to 747) | 230 (218 to 245) | 458 (438 to 497) | 3.2 | 1.38 |
| Q5 | 477 (457 to 493) | 256 (240 to 293) | 1,152 (1,095 to 3,357) | 780 (736 to 827) | 1,032 (869 to 1,051) | 2.4 | 3.05 |
| Q6 | 1,994 (1,938 to 1,996) | 692 (657 to 695) | 4,744 (4,170 to 5,914) | 3,297 (3,109 to 3,386) | 1,966 (1,925 to 2,192) | 2.4 | 2.84 |
| Q7 | 850 (790 to 889) | 476 (436 to 521) | 3,921 (3,250 to 4,273) | 1,608 (1,590 to 1,621) | 2,285 (2,207 to 2,372) | 4.6 | 3.37 |
| Q8 | 988 (905 to 1,004) | 402 (360 to 418) | 2,705 (2,665 to 3,168) | 1,504 (1,353 to 1,523) | 1,650 (1,557 to 1,775) | 2.7 | 3.74 |

On wide files, the peers spend most of their time parsing each file's metadata, which livehist does once, at
registration. On narrow files, decompression dominates Q1 to Q4 for every engine.

### Typical query

A dimuon selection and 20 MB of histograms, over the wide files. coffea was fastest with a reduction fan-in of 4, in one
run of each setting. Memory is the peak sum of the proportional set sizes of all processes, sampled in separate runs.

| Engine | Seconds | First run | GB, 13 files (one run) | GB, 128 files |
| --- | --- | --- | --- | --- |
| livehist | 1.53 (1.50 to 1.64) | 2.6 s | 1.61 | 1.99 (1.97 to 2.02) |
| coffea, fan-in 2 | | | 3.26 | 6.40 (6.10 to 6.47) |
| coffea, fan-in 4 | 6.00 (5.88 to 6.04) | 10.7 s | 3.60 | 7.10 (7.09 to 7.21) |
| coffea, fan-in 20 (its default) | | | 3.49 | 11.68 (11.35 to 12.25) |
| Bare loop | 1.47 (1.30 to 1.49) | 2.0 s | 2.33 | 2.23 (2.18 to 2.24) |

Of livehist's memory, the executors hold about 1.27 GB, the worker 0.2 GB, the master and sub-master 0.25 GB, the client
0.1 GB and the idle scanner process 0.05 GB.

### Cluster against a bare loop

The bare loop runs the same reader, fast paths and analysis in a process pool, without scheduling, isolation, exact sums
or durability. A pass reads 1,600 distinct files of 40,000 events and 24 branches. Further passes read **the same files
under other names**, as hard links, and both sides get the same list of names. Seconds:

| Query | Passes | Awkward: cluster | Loop | Throughput | Compiled: cluster | Loop | Throughput |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 | 20 | 1.96 (1.60 to 2.27) | 1.69 (1.37 to 2.20) | 86% | 1.83 (1.43 to 2.17) | 1.66 (1.39 to 1.98) | 91% |
| Q4 | 6 | 2.63 (1.81 to 2.78) | 2.02 (1.80 to 2.63) | 77% | 1.78 (1.46 to 2.06) | 1.74 (1.37 to 2.11) | 97% |
| Q5 | 4 | 4.91 (3.91 to 5.73) | 4.83 (3.85 to 5.61) | 98% | 2.01 (1.53 to 2.16) | 1.98 (1.56 to 2.34) | 98% |
| Q6 | 2 | 7.67 (7.21 to 8.63) | 7.84 (5.67 to 8.32) | 102% | 2.84 (1.83 to 2.91) | 2.71 (2.03 to 3.07) | 95% |
| Q7 | 2 | 4.47 (3.57 to 4.89) | 4.19 (3.11 to 4.56) | 94% | 1.90 (1.51 to 2.10) | 1.97 (1.51 to 2.34) | 104% |
| Q1 | 1 | 0.16 (0.12 to 0.18) | 0.09 (0.07 to 0.12) | 57% | 0.13 (0.11 to 0.16) | 0.09 (0.07 to 0.11) | 70% |
| Q4 | 1 | 0.47 (0.32 to 0.51) | 0.36 (0.30 to 0.45) | 77% | 0.35 (0.29 to 0.43) | 0.30 (0.23 to 0.37) | 84% |
| Q5 | 1 | 1.24 (1.01 to 1.51) | 1.17 (0.98 to 1.34) | 94% | 0.48 (0.41 to 0.57) | 0.47 (0.39 to 0.55) | 98% |
| Q6 | 1 | 3.98 (3.15 to 4.41) | 3.93 (2.82 to 4.27) | 99% | 1.44 (0.94 to 1.45) | 1.32 (1.02 to 1.55) | 91% |
| Q7 | 1 | 2.17 (2.00 to 2.47) | 2.08 (1.50 to 2.30) | 96% | 1.02 (0.81 to 1.08) | 1.01 (0.76 to 1.11) | 99% |

The cluster loses most on short chunks; one of Q1 takes 1 ms. The two sides are timed minutes apart, so the host's variation
exceeds the margin over 90%, and figures above 100% are noise.

### One-file query

The light analysis (Q5) over one wide file, with two workers per site. The six sites are emulated 40 ms
apart. Milliseconds from submission to result, over 15 runs:

| Case | One site | Six sites |
| --- | --- | --- |
| Unchanged code | 43 (35 to 65) | 87 (81 to 117) |
| Newly edited code | 100 (77 to 114) | 175 (160 to 197) |
| A cluster's first query (one run) | 558 | 354 |

### Compilation

The first run of a compiled query takes longer, to compile it and start 16 executors. On wide files:

| Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| +0.35 s | +0.22 s | +0.24 s | +0.27 s | +0.76 s | +0.72 s | +0.83 s | +1.32 s |

### Main job

`python -m benchmarks.main_job` runs three analyses over 180 files of 100 branches, on six sites of two workers. The
links are emulated at 40 ms and 1 Gbit/s. Seconds on an idle 32-core AMD EPYC VM, over three invocations with `--seed 23`.

| Light | Typical | Heavy | Sum |
| --- | --- | --- | --- |
| 0.33 (0.32 to 0.35) | 1.69 (1.62 to 1.75) | 1.27 (1.15 to 1.42) | 3.29 (3.09 to 3.52) |

## Every ADL query with version 0.0.3

Milliseconds from submission to result of a warm run, in round 1 / round 2. Means are geometric. Wide files:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean | Mean of first runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 136 / 141 | 153 / 182 | 147 / 193 | 167 / 205 | 226 / 341 | 456 / 625 | 296 / 385 | 382 / 472 | 222 / 281 | 239 / 306 |
| The same with the column cache | 106 / 126 | 144 / 155 | 161 / 175 | 151 / 153 | 230 / 275 | 451 / 524 | 335 / 367 | 382 / 398 | 217 / 240 | 240 / 268 |
| livehist, compiled | 126 / 174 | 149 / 217 | 171 / 234 | 158 / 204 | 180 / 259 | 276 / 387 | 251 / 291 | 227 / 300 | 186 / 251 | 439 / 628 |
| uproot, open trees | 52 / 58 | 72 / 71 | 80 / 77 | 79 / 56 | 217 / 230 | 595 / 861 | 386 / 425 | 398 / 450 | 162 / 169 | 181 / 183 |
| RDataFrame | 270 / 367 | 309 / 503 | 368 / 558 | 311 / 480 | 445 / 700 | 432 / 775 | 498 / 1,017 | 409 / 794 | 373 / 619 | 450 / 692 |
| coffea | 5,016 | 4,401 | 4,544 | 4,449 | 4,225 | 5,173 | 4,609 | 4,431 | 4,596 | 5,031 |

Narrow files:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean | Mean of first runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 139 / 232 | 274 / 414 | 317 / 484 | 254 / 373 | 558 / 639 | 2,320 / 2,697 | 936 / 1,244 | 1,069 / 1,358 | 501 / 688 | 558 / 746 |
| The same with the column cache | 140 / 158 | 282 / 320 | 362 / 422 | 269 / 268 | 491 / 614 | 2,235 / 2,382 | 939 / 1,158 | 989 / 1,201 | 500 / 573 | 549 / 602 |
| livehist, compiled | 144 / 174 | 218 / 291 | 325 / 416 | 254 / 336 | 377 / 452 | 768 / 1,124 | 535 / 767 | 466 / 645 | 342 / 453 | 635 / 822 |
| uproot, open trees | 59 / 51 | 156 / 187 | 247 / 312 | 195 / 203 | 701 / 939 | 4,869 / 4,970 | 1,661 / 1,694 | 1,597 / 1,396 | 502 / 535 | 593 / 614 |
| uproot pool | 83 | 176 | 255 | 205 | 661 | 4,248 | 1,507 | 1,145 | 497 | 556 |
| RDataFrame | 184 / 345 | 561 / 768 | 710 / 1,145 | 368 / 641 | 902 / 1,511 | 1,684 / 2,784 | 2,404 / 3,331 | 1,499 / 2,130 | 787 / 1,246 | 851 / 1,415 |
| coffea | 189 | 424 | 601 | 508 | 1,383 | 5,685 | 3,223 | 1,875 | 1,019 | 2,243 |

A compiled analysis's first run includes its compilation, and Q1 is also the cluster's first query:

| Wide files, first run | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 247 / 296 | 152 / 178 | 143 / 253 | 132 / 183 | 252 / 299 | 513 / 573 | 276 / 392 | 428 / 467 |
| livehist, compiled | 326 / 442 | 245 / 316 | 239 / 362 | 257 / 320 | 512 / 792 | 786 / 1,090 | 680 / 1,025 | 1,033 / 1,688 |

## The ADL figures published with version 0.0.3

coffea, the uproot pool and the column cache have not been measured since.

```sh
python -m benchmarks.peers --seed 47 --root-python /path/to/python-with-root   # about 30 minutes and 12 GB of files
```

Milliseconds from submission to result, in round 1 / round 2, as geometric means of all eight queries.
The section above lists each query.

| Engine | Wide files | First runs | Narrow files | First runs |
| --- | --- | --- | --- | --- |
| livehist, awkward | 222 / 281 | 239 / 306 | 501 / 688 | 558 / 746 |
| The same with the column cache | 217 / 240 | 240 / 268 | 500 / 573 | 549 / 602 |
| livehist, compiled | 186 / 251 | 439 / 628 | 342 / 453 | 635 / 822 |
| uproot, open trees | 162 / 169 | 181 / 183 | 502 / 535 | 593 / 614 |
| uproot pool | | | 497 | 556 |
| RDataFrame | 373 / 619 | 450 / 692 | 787 / 1,246 | 851 / 1,415 |
| coffea | 4,596 | 5,031 | 1,019 | 2,243 |

No query took livehist less than 0.1 s, so uproot with open trees is faster on Q1 to Q4. Warm compiled analyses are faster
than every peer on Q6 to Q8. Against the fastest peer of each query, awkward code runs at 0.6 to 0.8x, and compiled
analyses at 0.7 to 1.2x, which **misses their targets** of 3x (wide) and 2x (narrow).

On wide files, coffea and RDataFrame parse each file's metadata in every query. The table omits what is done once:
livehist registers those files in 0.22 to 0.28 s with `wait_for_hashes=False`, and uproot opens their trees in 3.5 to 4.0 s.

The typical query, a dimuon selection with 20 MB of histograms over the wide files, takes 1.29 s (first run 1.75 s) against
coffea's 5.58 s (9.21 s), in one run each. livehist's processes peak at 3.75 GB of proportional set size (`--sections memory`).

Each engine is pinned to the same 16 cores of an otherwise idle machine, with its daemons and client. Each round starts
the engines anew. Warm runs are repeated until they total 0.5 s. **There are only two rounds, and one for coffea and the
uproot pool.** The host was contended in the second. Every result is compared with plain uproot: livehist's awkward
counts must be equal, while other engines differ by float32 rounding, in at most 106 of 32 million events.

| Item | Settings |
| --- | --- |
| Wide files | 128 zstd files of 40,000 events and 1,000 branches, 73 MB each |
| Narrow files | 64 zstd files of 500,000 events and 24 branches, 43 MB each |
| All Python engines | The same [awkward code](../examples/adl_awkward.py), with the fastest chunk size of 100,000, 250,000 and 500,000 |
| livehist | Four workers of four slots, which log and commit every batch; [fast paths](../docs/user/performance.md#fast-paths) on. For the column cache, remove `node_settings` in `benchmarks/engines/livehist_cluster.py`. |
| coffea 2026.9.0 on Dask | `BaseSchema`, a branch filter, memory-mapped files, cached entry counts, uncompressed results, allocator and garbage collector tuning, the fastest reduction fan-in |
| uproot | A process pool with memory-mapped files, a branch list and the same tuning. With open trees, each process keeps an equal share of them between queries. |
| RDataFrame of ROOT 6.38.04 | Typed C++ compiled beforehand with `-O3 -march=native`; implicit multithreading with the faster of two task counts |

## Every ADL query at aa0a60f4

At aa0a60f4, with `--seed 48` and ROOT 6.40. Milliseconds in round 1 / 2 / 3; means are geometric. The vCPUs waited for the host for 29, 3 and 10 s, and round 1 also generated the files.
Against the fastest peer, awkward code runs at 0.62x (wide) and 0.78x (narrow), and compiled analyses at 0.60x and 0.99x, which misses the target of 2x.
Warm Q1 on wide files takes 151 to 176 ms as awkward code and 184 to 389 ms compiled, against uproot's 49 to 55 ms. This fixed cost was not profiled here.

Wide files, warm:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 176 / 154 / 151 | 211 / 179 / 175 | 215 / 181 / 181 | 199 / 181 / 169 | 264 / 235 / 215 | 608 / 530 / 479 | 373 / 335 / 345 | 430 / 372 / 371 | 283 / 247 / 239 |
| livehist, compiled | 389 / 206 / 184 | 234 / 232 / 205 | 244 / 243 / 225 | 252 / 244 / 202 | 286 / 267 / 257 | 407 / 365 / 337 | 324 / 314 / 279 | 369 / 295 / 275 | 307 / 267 / 241 |
| uproot, open trees | 55 / 49 / 50 | 75 / 85 / 70 | 69 / 78 / 72 | 64 / 65 / 65 | 270 / 213 / 208 | 815 / 647 / 610 | 467 / 397 / 377 | 509 / 446 / 411 | 177 / 164 / 154 |
| RDataFrame | 302 / 260 / 259 | 377 / 306 / 293 | 467 / 343 / 325 | 392 / 281 / 265 | 503 / 382 / 343 | 677 / 568 / 448 | 698 / 656 / 545 | 620 / 524 / 444 | 485 / 393 / 353 |

Wide files, first runs:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 323 / 337 / 277 | 214 / 174 / 186 | 241 / 194 / 187 | 187 / 190 / 169 | 280 / 249 / 237 | 600 / 571 / 511 | 378 / 354 / 360 | 439 / 381 / 368 | 311 / 283 / 267 |
| livehist, compiled | 455 / 455 / 382 | 346 / 335 / 293 | 367 / 388 / 328 | 352 / 368 / 338 | 788 / 680 / 624 | 1,116 / 1,116 / 994 | 942 / 786 / 746 | 1,496 / 1,393 / 1,268 | 631 / 606 / 540 |
| uproot, open trees | 60 / 51 / 52 | 90 / 83 / 73 | 90 / 85 / 78 | 68 / 69 / 89 | 269 / 232 / 238 | 833 / 675 / 579 | 463 / 406 / 396 | 522 / 427 / 431 | 191 / 169 / 168 |
| RDataFrame | 898 / 666 / 656 | 400 / 351 / 318 | 510 / 383 / 349 | 423 / 322 / 313 | 572 / 431 / 376 | 781 / 580 / 514 | 804 / 714 / 601 | 728 / 640 / 518 | 614 / 489 / 439 |

Narrow files, warm:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 202 / 193 / 169 | 368 / 348 / 307 | 417 / 381 / 330 | 307 / 292 / 280 | 595 / 542 / 455 | 2,764 / 2,925 / 2,301 | 1,095 / 1,075 / 942 | 1,114 / 1,192 / 838 | 610 / 592 / 501 |
| livehist, compiled | 217 / 225 / 187 | 323 / 318 / 271 | 412 / 421 / 337 | 334 / 347 / 290 | 469 / 479 / 390 | 1,076 / 1,060 / 940 | 778 / 781 / 547 | 599 / 638 / 487 | 467 / 476 / 385 |
| uproot, open trees | 49 / 52 / 46 | 176 / 172 / 156 | 298 / 281 / 255 | 198 / 192 / 187 | 832 / 857 / 711 | 4,767 / 4,639 / 4,594 | 1,843 / 1,690 / 1,467 | 1,756 / 1,645 / 1,279 | 533 / 520 / 463 |
| RDataFrame | 222 / 241 / 181 | 482 / 573 / 425 | 659 / 820 / 674 | 394 / 511 / 361 | 825 / 1,034 / 772 | 1,863 / 2,110 / 1,511 | 2,527 / 2,633 / 1,817 | 1,498 / 1,575 / 1,047 | 796 / 922 / 672 |

Narrow files, first runs:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 431 / 401 / 317 | 380 / 363 / 329 | 455 / 443 / 357 | 335 / 353 / 297 | 619 / 559 / 532 | 2,696 / 2,605 / 2,416 | 1,222 / 1,200 / 880 | 1,200 / 1,146 / 993 | 705 / 680 / 578 |
| livehist, compiled | 551 / 492 / 447 | 520 / 466 / 386 | 557 / 547 / 500 | 488 / 534 / 400 | 1,021 / 1,031 / 791 | 1,743 / 1,871 / 1,499 | 1,299 / 1,378 / 1,122 | 1,781 / 1,922 / 1,430 | 867 / 875 / 711 |
| uproot, open trees | 106 / 111 / 107 | 194 / 220 / 167 | 304 / 302 / 240 | 253 / 238 / 206 | 970 / 967 / 796 | 4,869 / 5,436 / 4,553 | 2,192 / 1,894 / 1,440 | 1,954 / 1,796 / 1,511 | 650 / 649 / 537 |
| RDataFrame | 502 / 609 / 518 | 521 / 608 / 440 | 720 / 903 / 609 | 378 / 491 / 353 | 772 / 1,010 / 739 | 1,695 / 2,209 / 1,415 | 2,190 / 2,576 / 1,832 | 1,512 / 1,577 / 1,170 | 863 / 1,051 / 759 |

## Every ADL query behind the means in docs/benchmarks.md

At 2d816374, after [the work on the fixed cost](query-latency.md), with `--seed 48` and ROOT 6.40. Milliseconds in round 1 / 2 / 3; means are geometric.
The vCPUs waited for the host for 45 s in round 1, which also generated the files, and for 0.3 s in the others.

Wide files, warm:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 149 / 130 / 121 | 169 / 145 / 135 | 181 / 147 / 144 | 168 / 144 / 130 | 234 / 206 / 167 | 506 / 444 / 362 | 317 / 274 / 254 | 364 / 306 / 287 | 238 / 205 / 185 |
| livehist, compiled | 159 / 148 / 149 | 187 / 159 / 160 | 178 / 195 / 182 | 179 / 158 / 148 | 254 / 190 / 191 | 340 / 279 / 293 | 255 / 202 / 213 | 284 / 217 / 267 | 222 / 190 / 194 |
| uproot, open trees | 54 / 45 / 45 | 69 / 62 / 41 | 72 / 82 / 73 | 64 / 68 / 69 | 258 / 207 / 209 | 862 / 619 / 701 | 470 / 367 / 388 | 580 / 405 / 418 | 179 / 153 / 147 |
| RDataFrame | 243 / 238 / 249 | 256 / 261 / 309 | 312 / 310 / 320 | 297 / 273 / 271 | 365 / 336 / 318 | 703 / 495 / 458 | 693 / 515 / 548 | 683 / 429 / 440 | 403 / 343 / 352 |

Wide files, first runs:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 308 / 279 / 260 | 165 / 139 / 153 | 168 / 186 / 155 | 172 / 144 / 127 | 235 / 212 / 182 | 499 / 461 / 368 | 322 / 289 / 241 | 371 / 313 / 291 | 260 / 235 / 209 |
| livehist, compiled | 448 / 377 / 373 | 269 / 252 / 239 | 290 / 252 / 251 | 298 / 267 / 258 | 771 / 504 / 532 | 1,326 / 837 / 854 | 935 / 686 / 683 | 1,524 / 1,163 / 1,111 | 592 / 464 / 460 |
| uproot, open trees | 59 / 49 / 48 | 75 / 72 / 96 | 86 / 99 / 68 | 63 / 77 / 62 | 283 / 256 / 285 | 845 / 671 / 728 | 498 / 383 / 398 | 553 / 406 / 418 | 188 / 171 / 169 |
| RDataFrame | 635 / 635 / 650 | 280 / 296 / 301 | 325 / 317 / 372 | 310 / 295 / 299 | 429 / 396 / 367 | 524 / 492 / 472 | 787 / 626 / 553 | 688 / 490 / 485 | 465 / 424 / 422 |

Narrow files, warm:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 200 / 132 / 143 | 395 / 254 / 258 | 476 / 267 / 325 | 367 / 244 / 247 | 746 / 444 / 429 | 3,733 / 2,112 / 2,129 | 1,454 / 876 / 839 | 1,058 / 866 / 813 | 702 / 446 / 455 |
| livehist, compiled | 164 / 154 / 144 | 296 / 225 / 220 | 379 / 287 / 329 | 321 / 254 / 223 | 383 / 420 / 388 | 878 / 822 / 840 | 694 / 535 / 500 | 593 / 443 / 507 | 411 / 346 / 343 |
| uproot, open trees | 65 / 57 / 59 | 199 / 127 / 164 | 359 / 257 / 276 | 226 / 180 / 185 | 915 / 683 / 689 | 4,174 / 3,686 / 4,228 | 1,434 / 1,330 / 1,460 | 1,660 / 1,092 / 1,823 | 559 / 433 / 499 |
| RDataFrame | 237 / 161 / 216 | 551 / 417 / 499 | 727 / 613 / 700 | 436 / 339 / 424 | 833 / 760 / 749 | 1,512 / 1,498 / 1,517 | 2,287 / 1,727 / 1,691 | 1,962 / 1,143 / 1,178 | 834 / 649 / 720 |

Narrow files, first runs:

| Engine | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| livehist, awkward | 447 / 323 / 347 | 426 / 286 / 293 | 534 / 305 / 311 | 436 / 236 / 270 | 794 / 477 / 486 | 3,543 / 2,087 / 2,071 | 1,570 / 909 / 875 | 1,344 / 861 / 845 | 846 / 518 / 531 |
| livehist, compiled | 455 / 430 / 404 | 454 / 363 / 341 | 559 / 420 / 420 | 464 / 393 / 370 | 1,124 / 791 / 724 | 1,940 / 1,488 / 1,412 | 1,187 / 1,046 / 1,013 | 1,757 / 1,361 / 1,406 | 838 / 675 / 648 |
| uproot, open trees | 120 / 98 / 104 | 216 / 211 / 236 | 385 / 213 / 286 | 318 / 231 / 228 | 1,050 / 797 / 867 | 5,539 / 3,805 / 3,930 | 1,715 / 1,451 / 1,676 | 1,698 / 1,216 / 1,475 | 694 / 521 / 584 |
| RDataFrame | 487 / 452 / 546 | 516 / 427 / 493 | 781 / 634 / 697 | 404 / 356 / 419 | 1,013 / 713 / 843 | 1,656 / 1,472 / 1,509 | 1,932 / 1,867 / 1,893 | 1,609 / 1,133 / 1,154 | 895 / 747 / 827 |
