# Reusing earlier results

## Problem

An analyst reruns the same code after files have arrived, or just to get the result back in a new notebook. Every such
query processed all chunks again. A stale result is worse than a slow one, so every doubt must lead to recomputation.

## Decisions

- **The unit is a saved total, not a chunk's output.** Storing each chunk's output would allow any subset, but costs
  20,000 times the result's size for the main job. Sums are exact, so a total plus new chunks equals a full run bit for bit.
  Subtraction would also be exact for histograms, but not for extrema, sets and growing axes. So a total is used whole or
  not at all, and `reuse=True` saves one per data set.
- **A reusing query is an ordinary query whose first commit is seeded.** Failover, resuming, quotas and deletion then need
  nothing new. Returning the earlier query's ID would be faster, but its owner may delete it, and its plan differs.
- **Everything counts unless it is listed as neutral.** The key hashes all fields of the code and the options, and a chunk's
  identity all fields of the chunk and the file, except for short lists. A field that is added later causes misses, not stale hits.
- **Ranks are translated.** Lists, columns and growing categories are ordered by chunk rank, which shifts when a file is
  inserted. Without the translation, the seeded comparison with full runs fails.
- **Unshipped names count only if the code can see them.** A bundle lists the client's other files and variables. With
  those in the key, saving a plot beside the script would prevent every reuse.
- **Archive volumes list their reuse keys,** in 16 bytes per query. An index in the leader's memory lost the archived
  queries at a failover. This one needs no collection of its own, since it goes with its volume.
- **A large sample takes whole chunks.** Sums and seeds depend on a call's range, so no other range can equal a full run.
  Whole chunks alone would miss the fraction by up to 1.6%, so one chunk is cut, and has a total of its own. The selection
  does not depend on `reuse`. A sample under 32 chunks keeps its 32 ranges, and is repeated.
- **A growing friend copies its earlier files** inside each store. A manifest with files of several queries would avoid
  the copy, but audits, quotas, downloads and the order of rows all rest on one query per file name. Hard links would change
  the times by which readers recognize a file.
- **A fileset is not part of the code's key.** Plain metadata belongs to the query's data sets, and the paths travel in a file
  that the leader compares name by name. An item that names a file, module or variable stays in the pickle, where code shipping sees it.
- **Unshipped files are seen by an audit hook.** A patch of `open` missed `numpy.loadtxt` and correctionlib. The hook costs
  0.09 µs per audit event: 164 events in a coffea call of 8.6 ms, and 90,000 at a template's start. The leader cannot
  see the workers' files, so it recomputes; a cached step compares their stamps. Compiled code raises no event, so the
  stamps of the absolute paths among the analysis's strings are in both keys.

The first comparison of a reused trial with a full run differed in the last bit of some variances. The cause was not in reuse: a
histogram that was both in a dict's table and among its entries was rounded twice for a view.

## Measurements

[Benchmarks](../docs/benchmarks.md#reruns) has the current times. A `Runner` resolves its file list at each call. These are identical
reruns of 20,000 files in 20 data sets, with the client and all nodes on two cores of a loaded machine:

| Design, each on top of the previous | Time |
| --- | --- |
| Every file is listed and described again | 4.3 to 5.9 s |
| Nodes keep their records, and compare stamps | 2.3 to 2.8 s |
| An unchanged list keeps its manifest, so its plan is not rebuilt; no work items are listed | 1.7 to 2.0 s |
| The leader keeps its answer, and asks only for a sum of stamps | 0.39 to 0.56 s; 0.28 to 0.83 s at a load of 70, after small cuts in the client |

Before the last step, the profile was flat: about ten passes over the files took the leader 0.8 s. What remains is the client's parsing
of the fileset, about 0.3 s of CPU, and 20,000 `stat` calls. Globs, URLs and paths through a symbolic link outside the root take the full scan.

A friend of 1,000 small files that gained 50 took 9.8 s instead of 33 s, with 5.3% of the slot time; 6.8 s of that were the 3,000 copies, on
two cores. At first it took 62 s: the check that a new friend covers the old one built a bitmap of four billion entries for each file.
