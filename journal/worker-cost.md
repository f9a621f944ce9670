# What a query mix costs one worker

**Problem.** The target was twice the queries per machine. With small parts, one worker's share of open traffic
(`replay_mix.py` of the design's prototypes, with `split_version=1`) was only 1.26x faster than at 0b0f531. Workers on one-core
virtual machines spent 40% of their time in the kernel. Those machines return free memory to their host every 2 s, and pay 3.6 ms
per MB to touch it again.

## Method

Ten such machines (AMD EPYC, 4 GiB) each ran the variants of one mix in turn. Cells are CPU seconds of the daemon and all its
children: the median and range of 10 to 13 runs. Hosts differed by 50%, so differences under 5% are not resolved. "Steady" has 32
queries back to back, "paced" adds a second of idle time after each, and "trials" has 60 one-chunk scans without spares. Files were
in the page cache, and LZMA columns in the column cache. All variants after 0b0f531 had equal results.

| Variant | Steady | Paced | Kernel, paced | Daemon, paced | Trials |
| --- | --- | --- | --- | --- | --- |
| 0b0f531 | 19.0 (12.5 to 24.8) | 23.1 (15.5 to 27.9) | 11.7 | 1.4 | 3.62 (3.03 to 4.42) |
| eee75b0: small parts | 12.4 (9.3 to 14.6) | | | | |
| Also cheaper calls and a filled heap | 11.5 (7.2 to 14.6) | 15.5 (13.2 to 17.7) | 4.3 | 1.2 | |
| **Also kept heaps (chosen)** | 11.5 (8.0 to 14.2) | 14.0 (12.0 to 18.0) | 3.0 | 1.4 | 3.15 (2.35 to 4.45) |
| Chosen, without the filled heap | | | | | 3.25 (2.45 to 4.53) |
| Chosen, with a page reserve | 11.4 (8.6 to 15.1) | 13.9 (10.9 to 16.6) | 2.6 | 1.9 | 3.42 (2.90 to 4.84) |
| Chosen, with objects in huge pages | | | | | 2.95 (2.44 to 4.40) |

That is 1.65x, and the target is missed. On a machine that keeps its memory, five alternating runs of 0b0f531 and 362633e gave
9.87 (9.33 to 14.26) and 8.29 (8.16 to 8.58) for steady, which is 1.19x, and 54 and 45 ms per trial.

## Changes

| Change | Its own gain |
| --- | --- |
| Keep up to 256 MiB of idle heaps per slot, instead of trimming at every change of executor | 27% fewer faults; 10% of the paced mix; nothing when steady. The executors' peak doubles, to 322 MiB. |
| Fill the gaps in the template's heap, so that an executor's arrays start in a new huge page | From 3,825 to 3,456 faults per scan, and from 4,833 to 4,072 per dimuon query. The 3% in time is within the noise. |
| Test a histogram's size before `Histogram.kind`, which made sparse bins dense; look up `storage_type` directly | `kind` took 20% of the main job's typical analysis in chunks with moments. The mix's 22 MB queries fell from 1.61 to 1.38 s. |
| Call ufuncs on floats without awkward's casts | From 101 to 43 µs per operation on a small array. Not resolved in the mix. |

## What failed

- **A page reserve** (1643819, removed in e1fbbfe). The daemon touched the memory that executors freed, and released it 32 MiB ahead
  of the next one's growth, polling every 10 ms. We had estimated that reclaimed memory cost 30% of the paced mix. With kept heaps,
  all clearing of pages is only 15% of it. The reserve saved 0.45 s in the kernel, and cost the daemon 0.5 s.
- **Python's arenas in the heap's huge pages** saved 15% of a trial's kernel time, or 3 ms. Without native code the arenas cannot be
  freed, and executors would leak. Limited to the template's start, it grew the template from 146 to 232 MB and added 470 faults per query.
- **Gathering and adding in blocks** of 16,384 or 65,536 items, and two branch-free gathers, were no faster. A gather is bound by
  reading its 64-bit indexes.
- **A sample run of 9,000 events,** which also warms the fast fill, changed no fault count.

## What remains

- Fixed cost is a sixth of the mix. Most of a trial's 3,400 faults are reference counts on the template's functions, types and
  constants. Faults take a fifth of its time, and the exit 9%. Only reusing a process avoids them, which gave wrong results.
- Reading takes 40 to 50% of the lighter analyses, half of that in zstd. Combinatorics is bound by memory: ufuncs 31%, gathers 23%.
- The machines' own memory monitor, `kdamond`, took 9% of the busy time. It is part of the 40% in the kernel.
- A run holds its slot while the worker fetches the code from its sub-master. This was not measured.
