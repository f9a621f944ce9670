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
- **The index is in the leader's memory.** A new leader rebuilds it from the queries that are not archived. A stored
  index would need its own format and garbage collection to save one rerun per failover.

## Measurements

[Benchmarks](../docs/benchmarks.md#reruns) has the times. Through a `Runner`, an identical rerun of 20,000
unregistered files takes 4.1 to 5.1 s instead of 13 s, against 0.03 s for a registered data set: each call resolves its file list again.

## Not done

- The chunks of a `sample` are not chunks of the full plan, so the full run cannot reuse them. Sampling whole chunks would allow it.
- Derived data is never reused, so a friend does not grow with its data set.
