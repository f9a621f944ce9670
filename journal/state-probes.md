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

**What remains.** State that only an executor's first chunk touches, and the probed chunk does not, is not probed.

**Tests.** tests/unit/executor/test_state_probes.py.
