# Start-up costs of real analyses

## Problem

Nobody had profiled the [public analyses](../docs/benchmarks.md#public-analyses). We sampled the CPU time of executors with
`ITIMER_PROF` during an edited rerun: four chunks of 100,000 events on two slots, on a machine with a load of 30 to 55.

| Analysis | CPU seconds | Loading code | Reading | Largest other item |
| --- | --- | --- | --- | --- |
| PocketCoffea | 15.4 | **80%** | 3% | `metric_table`, 4% |
| BTVNanoCommissioning | 9.1 | **33%** | 10% | `metric_table`, 8%; fills, 7% |
| AGC | 3.9 | 11% | 11% | Operators and four-vectors, 31% |
| agc-physlite | 1.9 | 8% | **53%** | Operators, 18% |
| WrCoffea | 23.9 | 3%, and 2% inside functions | 5% | correctionlib's evaluation, 23% |
| AGC with ML, 20,000 events per chunk | 12.0 | 3% | 1% | xgboost, 34% |

Loading is the largest shared cost. coffea's processes outlive a query and pay it once; each edit gets new executors here.

## Which libraries a template imports

The client lists the imports of shipped code. It cannot see those of an installed framework, so PocketCoffea's executors each
imported `coffea.lumi_tools` and scipy.

| Option | Outcome |
| --- | --- |
| Preload every slow library that the client has imported | Not built: a first plot would change the set, and the next query would wait for a new template. |
| The client scans the globals of frameworks for slow libraries | Built, never merged. It misses imports inside functions, and the next row makes it redundant after one query. |
| **Executors report the slow libraries that they had to import.** The worker adds them for that user's code with the same imports. | PocketCoffea: 15.4 to 4.8 CPU seconds. The second query still waits for the template. |
| One template with all of coffea, started by the first coffea query | Not built: a simple processor on a `LocalCluster` would wait about 6 s instead of 0.7 s. |
| **A deployed worker starts that template when it starts** (`preload_coffea`) | No query waits. A library outside the set, such as xgboost, is imported in a fork of it. |

`LocalCluster` leaves the last row off, since each of its short-lived workers would spend those 6 s of CPU time.
Analyses without coffea never use that template, so its size does not slow their forks.

## Each further change's gain

Profiles under this load vary by 30%, so each row has the time of the function concerned, per executor unless stated.

| Change | Analysis | Before | After |
| --- | --- | --- | --- |
| `correctionlib.schemav2` and pydantic are a slow library | WrCoffea | 0.76 s | 0 |
| `livehist.coffea` is imported with coffea | All | 0.05 s | 0 |
| The client ships the bytecode of modules of 8 KiB or more | BTV | 0.33 s of compiling | Not in the profile |
| Records of library attributes share one set of names; loading as a whole | BTV | 0.79 s | 0.53 s |
| The client's cache holds bundles over 64 MiB; submission as a whole | BTV, 100 MB | 1.2 s | 0.6 s |
| Workers link the files that an edit has not changed | BTV | 100 MB fetched, hashed and written per edit | Not timed apart |
| pandas' `Index` caches are not state | BTV | Its modules were imported for each chunk | Once per executor |

A bytecode directory per user on each worker would also serve packages that were installed without bytecode. It was not
built: it is writable storage that outlives queries, and needs its own quota. `marshal` version 2 keeps the shipped bytecode's
digest equal between processes.

## What remains

The profiles are flat. An installed framework in pure Python is still imported by each executor, and its state is saved:
0.8 s for PocketCoffea with omegaconf. It cannot be preloaded, because its state is reset between chunks. A vectorized
evaluator for correctionlib was not built: it must call the same libm functions, so we estimate 10% of WrCoffea.

## Wrong guesses

- On an overloaded machine AGC ran at 4.1x. Linux's autogroups give each session an equal share, and the daemons have their
  own sessions, whereas coffea's pool shared one with unrelated work. Such runs are void.
- ewkcoffea was meant to be the sixth analysis, but sets attributes of arrays, which awkward 2 refuses. Its import
  showed that packages keep ROOT files and models among their data, so those are now shipped if they fit.
- BTV's histograms seemed to differ from coffea's. It fills its variations in the order of a set, so only the order of the
  categories did, and also between coffea's own executors.
