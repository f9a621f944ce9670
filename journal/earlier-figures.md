# Figures of 0.0.3 and 0.0.4

**Problem.** The benchmark pages still had figures of 0.0.3 and 0.0.4, taken on a machine at a load of 14 to 55. They were measured again on an idle machine,
or moved here. The machines differ, so compare ratios to a peer or to the fault-free run, not seconds.

`benchmarks.faults` ran at a3e04bf5, and the others within 33 source commits of it. None was repeated on the last source, whose scheduling and merging have changed.
`retained_queries` exceeded the 170 s that we gave it, so its row is only here; with 20,000 queries it still runs. `virtual_faults` was not run.

## What the new measurement found

| Subject | Then | Now | Remark |
| --- | --- | --- | --- |
| View gap after the leader's loss | 4.8 to 5.8 s | 2.3 to 3.2 s | The [early takeover](takeover.md) |
| Slow link: view gap; adjusted time / ideal | 2.1 to 2.5 s; 1.00 to 1.13 | 3.7 to 4.7 s; 1.29 to 1.36 | **Worse**, at a3e04bf5. The query is shorter (10.5 s against 13.6), which explains some of the ratio but not the gap. The cause was not examined. |
| Compiled loop against RDataFrame, zstd | 1.9x | 1.4x | **Worse**, in a median of three runs of 0.9, 1.3 and 3.2 s |
| Repeated pauses: a chunk's end to a view at p95; at most; repeated chunks | 8.4 to 8.8 s; 10.4 s; 39 to 57 (early 0.2.0) | 9.2 to 10.1 s; 16.9 s; 22 to 25 | **Worse** delays, with fewer repetitions. A repeated chunk counts from its second end, which may explain it. |
| Loaded failover: a new commit of every query | 4.1 to 4.5 s | 1.9 to 2.2 s | |
| Typical query against coffea | 4.3x | 4.4x | |
| Skim against RDataFrame | 1.4x | 1.9x | |

- `benchmarks.agc_loop` no longer ran: three of the helpers that it imports had changed. No test runs it.
- `benchmarks.column_cache` showed a hit as slower than no cache, 703 against 467 ms for LZMA. Its chunks have over 8 MiB, so since the
  [admission rule](cache-admission.md) its "hit" was the read that fills the cache. It now reads three times.
- In `agc_loop`, about the fourth query of a cluster has 2.4 s of `startup_seconds`, although its code is unchanged and compiled.
  **Wrong guess:** that its digest changes and it compiles again; the digest is equal and the CPU time is 0.18 s. It may wait for a new library template.

## The manual, followed as a newcomer

The three tutorials ran as written from an installed package. 39 ordinary variations gave no wrong result against uproot or coffea: file lists and modules with CRLF or a BOM,
edits with `reuse=True` and cached steps, skims in three formats, friends, a coffea processor and compiled loops. Seven were refused with their cause, two of them by design.
The other five were file lists: UTF-16, names separated by spaces or commas, a Python list, and lists with a BOM that `cat` had joined.

## One machine

### One worker's query mix

Median CPU seconds of a one-core worker for its share of open traffic, with warm page and column caches;
[the journal](worker-cost.md) has the method. The target of twice the previous release's speed is missed.

| Machine | Current | Previous release |
| --- | --- | --- |
| One-core VMs that return free memory to their host, paced, 10 runs | 14.0 (12.0 to 18.0) | 23.1 (15.5 to 27.9) |
| A VM that keeps its memory, back to back, 5 runs | 8.29 (8.16 to 8.58) | 9.87 (9.33 to 14.26) |

### Measured with version 0.0.3

These figures have no newer equivalent.

#### Typical query

The typical query, a dimuon selection with 20 MB of histograms over the [wide files](../docs/benchmarks.md#adl-queries) on 16 cores, takes 1.29 s (first run 1.75 s) against
coffea's 5.58 s (9.21 s), in one run each. livehist's processes peak at 3.75 GB of proportional set size (`--sections memory`).
[The journal](peer-comparison.md) has coffea's settings.

#### Compiled loops

`python -m benchmarks.agc_loop CHECKOUT DIRECTORY ROOT_BIN` runs the Analysis Grand Challenge, with its eleven
variations, as a [loop](../docs/user/compiled.md), on tuned coffea and as precompiled C++. The ten deterministic variations have
equal bins, to rounding. Seconds for NanoAOD files of 100,000 events, over three runs after a first one, at a load of
about 40. Only the loop has a column cache.

| Engine | 24 zstd files, 4 cores | First run | 8 LZMA files, 2 cores | First run |
| --- | --- | --- | --- | --- |
| Loop, already compiled | 0.86 (0.75 to 0.99) | | 0.64 (0.51 to 0.70) | |
| Loop, newly edited | 2.97 (2.56 to 3.12) | 3.5 | 2.54 (2.49 to 3.16) | 6.8 |
| coffea | 16.5 (13.9 to 16.6) | 20.6 | 13.4 (10.0 to 13.6) | 15.7 |
| RDataFrame | 1.63 (1.37 to 1.67) | 1.7 | 3.61 (3.33 to 3.83) | 2.7 |

#### Single operations

Each command follows `python -m benchmarks.`.

| Command and case | Result |
| --- | --- |
| `peers --sections latency --wide-files 1`: Q5 over one file; three series of 15 runs, at a load of 6 to 11 | 105 to 120 ms at one site, which **misses** the target of 100 ms and is slower than the 30 to 43 ms of release 2d79583. At six emulated sites, 119 to 160 ms, or 191 to 251 ms with three masters. |
| `peers --sections cold --queries q5 --core-count 4 --wide-files 24`: a registration and a first query, on files evicted from the page cache; two sets of three or five runs, at a load of 14 to 25 | 1.49 and 0.89 s, against RDataFrame's 0.99 and 1.43 s without compilation |
| `column_cache FILE...`: 18 NanoAOD columns of 100,000 events; five runs on one core, at a load of 30 to 45 | A hit takes 38 ms instead of 859 for LZMA, which **misses** the target of 50x, and 27 instead of 89 for zstd. A cache miss adds 7 to 15%. A worker serves at most about 300 hits per second. |
| `skims DATA_DIRECTORY --root-python PYTHON`: 90 branches and 52% of 1.6 million events; three runs on four slots, at a load of 20 | 6.4 s (6.2 to 6.5) for two fsynced copies of 333 MB, against RDataFrame's 9.0 s (8.8 to 10.3) for one unsynced copy of 263 MB |
| `fills`: 100 weights of 40,000 events into a 20 MB histogram; one run on a busy machine | 18 to 36 ms with `fill_variations`, which **misses** the target of 10 ms. Stock `fill` takes 67 to 83 ms, or 1,031 ms with a growing axis. |
| `many_keys`: CPU time for 2 million keys in 20 chunks | A `Counter` of integers takes 1.5 to 1.8 times as long as in plain Python, and a set of `(run, lumi, event)` 9 to 12 times. |
| `transport`: 24 MB payloads over TLS, from 4 cores into 8; at least three runs | 2.1 to 2.9 GB/s |

## Faults, with 0.0.4

### Results

Ranges over three rounds on two clusters. Every answer was correct. The fault-free runs took 12.7 to 14.6 s, with view gaps
of 1.3 to 2.1 s.

| Fault | Time / ideal | Adjusted | View gap (s) | Extra CPU, adjusted | Repeated chunks |
| --- | --- | --- | --- | --- | --- |
| Leader killed | 1.02 to 1.26 | 1.06 to 1.28 | 4.8 to 5.6 | 3.3 to 6.0% | 0.0% |
| Leader paused | 1.01 to 1.19 | 1.03 to 1.22 | 5.0 to 5.8 | 1.8 to 5.8% | 0.0% |
| Sub-master killed | 0.98 to 1.19 | 1.05 to 1.19 | 1.7 to 2.0 | 5.5 to 7.6% | 6.4 to 7.4% |
| Worker paused | 0.94 to 1.03 | 1.10 to 1.37 | 1.0 to 1.5 | 1.9 to 2.4% | 1.4 to 2.4% |
| 10% of workers killed | 0.91 to 1.12 | 0.93 to 1.13 | 1.4 to 1.8 | -0.1 to 4.7% | 3.2 to 4.7% |
| Slow site | 0.83 to 1.01 | 0.90 to 0.97 | 1.4 to 1.7 | -0.6 to 1.7% | 0.3% |
| Slow disk | 0.90 to 1.13 | 0.98 to 1.12 | 1.4 to 1.7 | -0.6 to 0.4% | 0.1 to 0.3% |
| Slow link | 1.00 to 1.29 | 1.00 to 1.13 | 2.1 to 2.5 | -1.8 to 4.4% | 0.0% |

The last three rows lose no node, so their extra CPU bounds the cost of speculation. The slow link needs 3.2 s for the site's
last batch, so that site finishes early once an earlier batch has revealed the delay; a shorter query gains little.

### In virtual time

`python -m benchmarks.virtual_faults --seeds 2` runs the production servers with modelled executors, disks and links, on 24 or 60
one-slot workers. The median time / ideal time is 1.08 without a fault, 1.19 with uneven sites, 1.17 with uneven workers, 1.07 with
a slow site and 1.10 with a slow disk. For a 20 MB result it is 1.28, or 1.43 with a paused worker and 1.58 with a slow link.
A scan of replicated files that cost more to send than to process takes 1.17, also with 5% of the workers at a quarter of the speed.
If only half of its files have a replica, those workers make it 1.9.

### Masters

Three masters, emulated 40 ms apart; etcd's leader is on the leading master. A commit takes a client 48 to 60 ms, against 0.7 ms
on SQLite. A blob of 4 kB takes 1.6 ms with its fsync, and one of 24 MB 111 ms.

| Case | Seconds |
| --- | --- |
| `python -m benchmarks.loaded_failover`, 60 queries of 20,000 files, 3 runs: first answer; a new commit of every query | 3.5 to 4.1; 4.1 to 4.5 |
| `python -m benchmarks.retained_queries`, a sole master with 200,000 queries in 304 MB: first answer; an archived result | 1.0; 0.008 |
| `python -m benchmarks.master_recovery`, 12 runs: the longest wait for a commit after the leader's crash; reboot; empty disk | 4.2 (3.7 to 6.3); 4.4 (4.0 to 8.2); 5.5 (4.0 to 10.5) |

The last keeps the leader down for 2.5 s, and 0 to 3 s after its restart reboots another master for 2.5 s. The longest stalls are
those in which that reboot precedes the first master's admission.
