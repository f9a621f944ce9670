# What an executor repeats for every chunk

All figures are from a machine with a load of 25 to 65 on 32 cores.

## Corrections

**Problem.** WrCoffea spent a quarter of its time parsing correctionlib's JSON. We had assumed that this happened once per
executor. It happened in every chunk: the analysis keeps its corrections in a global dict, which is restored like any other state.

| Option | Outcome |
| --- | --- |
| Keep the dict entries whose values are corrections | Not built: a chunk could tell whether it ran first. |
| Keep parsed files in a template, across queries | Not built: the template is not confined, and would parse one user's files and pass them to the executors of others. |
| Cache decompression and parsing by content, per executor | Chosen. Four chunks took 15.2 and 14.7 s instead of 19.8 and 17.9 s. Parsing fell to 10% of them, about 1 s of CPU per executor. |
| Parse only the corrections that are used | Chosen. That second became 0.35 s: 90 ms of gzip, 80 ms to split two files of 13 MB, and 170 ms of parsing. |

correctionlib still parses and evaluates the original text of each correction, so the values are its own. It no longer
validates the unused corrections of a large file. Small files, which users write themselves, are parsed whole.

What remains is correctionlib's evaluation: 45% of the time, at 280 to 570 ns per jet. No expensive call repeats, so
caching results would gain nothing.

Against coffea on Dask, with only two chunks per executor, the gain is within the noise: two series gave 1.32x and 1.49x, after
1.41x before. The same query used between 21 and 33 s of CPU time on this machine.

## Closed files

`with open(path) as file` at module level leaves an object that cannot be pickled, so the shipped modules were imported again for
every chunk. A closed file cannot change, and is now skipped.

## Seeding

For a chunk that only sleeps, `np.random.seed` of an array was the largest item of the profile, with 14% of the executor's own time. The
stream must not change, since stored queries resume. numba seeds the same algorithm without numpy's validation, so its state
is copied. The rest of that profile is flat: opening the chunk 14%, building `events` 13%, listing the working directory 10%,
comparing the state 8% and merging 7%. The directory's modification time cannot replace the listing, because its resolution is
longer than such a chunk.

CPU ms per chunk of 2 ms on 8 slots, in three alternating runs: 0.60, 0.51 and 0.56 at 2d79583; 1.12, 1.39 and 1.10 before this
change; 1.08, 1.09 and 0.83 with it.

## Large tables

A module's table of 250,000 dicts with a list each takes 0.6 s to load, 1.0 s to save once per executor, and 85 ms to compare after
each chunk. This has not been reduced.

## Further fast paths

CPU ms for 50,000 lists of 3 items on average. Python's share is 0.1 to 0.5 ms in each case; the rest is awkward's kernels.

| Operation | awkward | Replacement | Verdict |
| --- | --- | --- | --- |
| `ak.argsort` | 3.5 | 1.6, by counting each key's predecessors; for 2,500 lists of 100, 5.3 instead of 10.3 | Kept |
| `ak.concatenate` at axis 1: numbers; a union of records and one field of it | 5.7; 7.1 | 4.6; 5.7, with tags and indexes computed without branches | Not worth two more patches; never committed |
| `ak.sum`, `ak.prod`, `ak.max`, `ak.argmax`, `ak.pad_none` | 0.6 to 0.9 | | Not built |
| `ak.where` of 50,000 optional numbers | 1.0 | | Not built |

The builtin `sum` over a numpy mask takes 10 to 17% of the Analysis Grand Challenge. Replacing a builtin would change its
identity, which numba and pandas dispatch on, and slow every other call, so it stays.
