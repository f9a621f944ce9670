# Probing an analysis's state once per data set

**Problem.** The guards against [trial calls and stored random numbers](fresh-analysis.md) repeat the analysis. Every executor did so for every data
set, so a correct processor was called 41 times for 8 chunks.

| Option | Verdict |
| --- | --- |
| One rule: refuse whatever state a call carries over to the next | It refused 12 correct analyses of the tests. |
| Probe in the client | It has no events. |
| The first executor publishes its verdict | It needs a round trip through the leader, for which the other executors would wait or race. |
| The plan selects one chunk per data set | Chosen. It needs no message. A query cannot complete without that chunk, so it cannot complete without the verdict. |

The chunk is the largest of the data set's first ones, which makes a refusal early and the probe representative. Other executors trust what their first
chunk of a data set does. State that only a later chunk touches is rare, so the probed chunk may have missed it, and that executor probes it itself.

**That was not enough.** The probed chunk took about eight times as long as the others, and ended the query. Most frameworks seed a generator and leave some
state, which started the full search for stored numbers. Two calls on 1/64 of the chunk, or 500 events, now come first. One keeps the state and one starts afresh.
If they seed and draw alike, and store equal values, the search is skipped. A changed setting, such as a warning filter, no longer counts as state, and outputs that the probes
left intact are not computed again.

Seconds after an edit, for eight files of 50,000 events on four slots of a loaded machine. These are single runs, or the range of a few:

| Analysis | One probed chunk | With the two short calls |
| --- | --- | --- |
| `adl` | 2.1 | 1.0 to 1.3 |
| `agc` | 3.0 to 3.5 | 1.4 |
| `agc-ml`, four files | 30 to 33 | 6.4 |
| `btv` | 5.8 to 6.3 | 2.0 to 2.7 |
| `physlite` | 1.1 to 1.6 | 0.7 to 1.0 |
| `pocket` | 5.1 | 1.6, once the search for new generators also stopped at events and at unchanged state |
| `wr` | 15.6 to 17.2 | 6.2 to 6.4 |

A correct processor that seeds and stores numbers now has two extra short calls per data set.

**Other fixed costs of a coffea query.** `import livehist.coffea` takes 75 ms instead of 865, since only executors import the readers and their kernels. Applying the
NanoAOD schema takes each executor 18 ms instead of 105.

**Against coffea.** Each analysis ran from a new default process, alternately with coffea's futures executor on four processes, with a branch filter and memory-mapped files.
Seconds are medians of three runs, at loads of 20 to 49. Dask was not run. Outputs were equal up to rounding, apart from 18 bins of `adl`'s Q6; `pocket`'s were not compared.

| Analysis | First call: coffea, livehist | Ratio | After an edit: coffea, livehist | Ratio |
| --- | --- | --- | --- | --- |
| `adl` | 3.43, 2.00 | 1.7 | 2.14, 0.99 | 2.2 |
| `agc` | 3.48, 1.15 | 3.0 | 2.38, 0.95 | 2.5 |
| `agc-ml` | 8.08, 6.39 | 1.3 | 6.04, 6.35 | 0.95 |
| `btv` | 4.11, 2.36 | 1.7 | 3.20, 1.76 | 1.8 |
| `physlite` | 0.60, 0.71 | 0.85 | 0.47, 0.62 | 0.76 |
| `pocket` | 6.69, 2.39 | 2.8 | 6.30, 2.08 | 3.0 |
| `wr` | 9.66, 8.17 | 1.2 | 7.60, 5.95 | 1.3 |
| Geometric mean | | 1.6 | | 1.6 |

That misses the target of 2.5 after an edit, and `physlite` is slower in its first call. The worst runs were `physlite`'s edit, 1.30 against 0.44, and `wr`'s first call, 11.5 against 9.7.
Over 90% of the slot time of `wr` and `agc-ml` is inside `process`, largely in correctionlib and xgboost. With one or two chunks per slot, each new executor also loads the models and
corrections that coffea's warm processes keep. `physlite` is so short that 0.1 s to submit and 0.07 s of start-up per slot outweigh its faster reading.

**What remains.** State that only an executor's first chunk touches, and the probed chunk does not, is not probed.

**Tests.** tests/unit/executor/test_state_probes.py.
