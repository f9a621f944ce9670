# A fresh analysis for each chunk

An analysis that fills and returns a histogram kept on `self` or in a module global would count earlier chunks again.

| Option | Cost per chunk | Problem |
| --- | --- | --- |
| Unpickle the callable again, as coffea does | not measured | Misses the globals of imported modules. |
| Also import the shipped modules again | 1.7 ms for one small module | Reloads corrections and recreates numba functions for each chunk. |
| Unpickle a snapshot of the state (2d79583) | 2 µs for a plain function; 731 ms for a table of 250,000 rows | Copies what is only read, reruns cached loaders, detaches views, misses installed packages. |
| Fork for each chunk | not built | Complete, but loses cached loaders, lazy imports and compiled functions with each child, and a first chunk after a fork costs over 20 ms more. |
| Compare, and restore what changed in place (chosen) | see below | Needs a record type per kind of container. Extension objects fall back to importing again. |

Median time between chunks of 125 events in `run_local`, in one run each on a machine with a load of about 20:

| State | Unpickling | In place |
| --- | --- | --- |
| None | 0.16 ms | 0.24 ms, which includes seeding numba and listing the working directory |
| A global histogram | 0.43 ms | 0.61 ms |
| An array of 80 MB | 9.3 ms | 7.5 ms |
| 500,000 dicts and lists | 731 ms | 69 ms |
| `import mplhep, rich, tqdm` | 0.41 ms, not reset | 2.8 ms; 6.1 ms with a record for each of their functions |

Small containers are compared item by item, by identity. From 2,000 containers on one level of the object graph, one `==`
against their shallow copies replaces that loop. It misses only a replacement by an equal value, or reordered keys.

Rejected without building: marking arrays read-only and retrying on an error, since an analysis can catch that error; and
comparing once per packet, since a change can be undone within it.

Resetting packages needed three rules. An import during a chunk becomes part of the initial state, because no later chunk
repeats its registrations. A change that stores a thread or connection is kept, because each chunk would otherwise create
another. Packages with extension modules are left alone, because only their Python half could be reset. Two surprises:
reading `__annotations__` modifies a class, which made a cached xgboost loader look impure; and a pandas `Index` is a Python
object around an extension object that cannot be pickled, so such wrappers are compared by their own pickle.

A cached result must be saved before its caller can modify it. The C wrapper has no hook, so executors replace the factory
that `functools.lru_cache` calls. Calling the function again after the chunk would double each load.

## State from a trial call

The client cannot know the initial value of a notebook's global. Refusing every modification of non-empty state, as 2d79583
did for modules, also refuses memo caches and buffers. Comparing two consecutive calls refuses every analysis that returns
a timing, or that fills an empty histogram. The probe therefore carries over only the non-empty entries that changed, and
compares only the outputs on which two calls from the initial state agree. It runs once per entry and executor. It cannot
see a trial's value that no chunk modifies, which looks like a constant. A running maximum is such a value. Refusing each
`Max` that equals a client's number would refuse a constant floor, so that number is set to minus infinity for one call: only
a running maximum is then overwritten with the new output. Probing each output once per executor let two cases through: a
chunk without selected events returns minus infinity either way, and a refusal in one part of a split chunk was forgotten
when the chunk ran whole. The probe now repeats until it is conclusive. `Max(constant)` alone never is, so it costs three
calls per chunk.

The probe also refused `self.luminosity *= 1000`, which coffea accepts. Whether `process` has run in the client does not
separate the two cases, since coffea's iterative executor runs it on a copy. Probing only the attributes that are of a type that counts, or
are returned, missed `self.count += len(events); return self.count / 2`. Testing for an addition would refuse
`self.cuts["pt"] += 5`, and comparing two chunks of an executor would depend on the schedule. So the two halves of the chunk
run once, and an attribute is accepted if it gets the same value from both and from the whole. A counter of calls, of which
only a derived value is returned, still passes: nothing separates it from `+= 5`.

## Executors per query

Executors that were kept per code version held files read by earlier queries. They now belong to one job. A worker lists
those jobs in its reports, and the reply names the ended ones, so a lost message leaks nothing. The cost is a fork and the
analysis's imports in each query: about 20 ms of loading for a small module, and 2 s for xgboost with scikit-learn
until it got [its own template](executor-start.md).

## Reproducible pickles

Compiled code is reused by digest, so an unedited analysis must pickle to the same bytes in a new
process. Four things prevent that in stock cloudpickle or a notebook: class tracker IDs, numba's dispatcher UUIDs, the
order of sets of strings, and cell file names. cloudpickle 3.1.3 solves the last by erasing all file names, which also
removed the source lines from our tracebacks; code objects now carry a stable short name.

## numba

numba's disk cache needs a source file, ignores frozen globals, and lets all slots compile at once. Executors instead
key each outermost compilation by the function's reproducible pickle, under a file lock. The first chunk of compiled Q5
takes 0.5 to 0.6 s when it compiles and 0.08 s when it loads.
