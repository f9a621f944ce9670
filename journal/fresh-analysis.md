# A fresh analysis for each chunk

An analysis that fills and returns a histogram kept on `self` or in a module global would count earlier chunks again.

| Option | Cost per chunk | Problem |
| --- | --- | --- |
| Unpickle the callable again, as coffea does | not measured | Misses the globals of imported modules. |
| Also import the shipped modules again | 1.7 ms for one small module | Reloads corrections and recreates numba functions for each chunk. |
| Restore a snapshot of the state (chosen) | 2 µs for a plain function; 16 µs with that module | Needs state that can be pickled. |

The snapshot keeps modules, classes and functions, and pickles only the data in them. Sharing every object that cannot
be pickled would have been simpler, but a `threading.local` can hold a histogram, and a pickled `histogram.view()` is
detached from its histogram. So only known read-only types are shared, and anything else falls back to importing again.

## Reproducible pickles

Executors and compiled code are reused by digest, so an unedited analysis must pickle to the same bytes in a new
process. Four things prevent that in stock cloudpickle or a notebook: class tracker IDs, numba's dispatcher UUIDs, the
order of sets of strings, and cell file names. cloudpickle 3.1.3 solves the last by erasing all file names, which also
removed the source lines from our tracebacks; code objects now carry a stable short name.

## numba

numba's disk cache needs a source file, ignores frozen globals, and lets all slots compile at once. Executors instead
key each outermost compilation by the function's reproducible pickle, under a file lock. The first chunk of compiled Q5
takes 0.5 to 0.6 s when it compiles and 0.08 s when it loads.
