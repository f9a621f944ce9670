# Checking the import in the executor

**Problem.** The [reference import](module-changes.md) is a fork of the client. It shows what the client has changed, but it
has the client's hash seed, packages and absolute paths, so it hides every difference that those cause on a worker.

| Option | Verdict |
| --- | --- |
| A new interpreter with the executors' profile | Not built. It fixes the hash seed, but still has the client's packages and files. It would load all libraries for each changed value, and could not tell a library's own objects from those of the import. |
| Digests alone, compared in the executor | Not built: it would refuse every `list(set(...))`, and every table whose last bits depend on the processor. |
| All globals by value | Not built: it sends the client's paths and large tables. |
| Digests, with the small values in reserve | Chosen. |

The fork remains for changes and edits. For each variable in use that it found equal, the artifact has a digest and, up to
1 MiB, a pickle. Executors have [the client's hash secret](client-hash-secret.md). One whose value
differs takes the differing parts of the client's, and keeps its equal ones. A needless merge changes nothing, so that digest can be strict.

Without a pickle a difference means a refusal, so a second digest omits what differs between correct imports: floats, and
the objects of installed packages, some of which executors patch. Floats count too if the import lacked an input, or if
another variable was replaced.

**Wrong guesses.**

- That the client's value is always the right one. `environment={"SCALE": "2"}` is meant to change what the import computes, and
  was overwritten. If a declared variable differs from the client's, a second fork finds the variables that it affects.
- That whole values could be replaced, one variable at a time. See [the mixed orders](bugs/bug-set_order_replaced_in_only_some_variables.md),
  [the lost identities](bugs/bug-replaced_value_loses_object_identity.md) and [the client's paths](bugs/bug-client_paths_replace_paths_of_worker.md).
- That merging could give an import the client's order of sets. It cannot reach what functions derive from that order later.
- That unnamed variables could be sent freely. `getattr` anywhere makes all variables count, including a token that the
  import read from a file. They get no pickle if the import opened a file beside the shipped and installed ones.

**Cost.** A query grows by up to 4 MiB. Each executor hashes the variables in use once. A global that describes the machine,
such as `os.cpu_count()`, now has the client's value, as a script's global always had.

## What remains

A change to a library's cached object is unnoticed if that [has no pickle or exceeds 64 MiB](bugs/bug-change_to_large_cached_table_dropped.md).

## Public analyses

All seven processors of benchmarks/outside_analyses.py give the outputs of 188a457 and of coffea's iterative executor, on 6,000 events
in six chunks. An earlier comparison had reported two column accumulators of `btv` as different. That class has no `==`; their arrays
are equal. An analysis for `apply_to_fileset` is refused by name with dask-awkward 2026.2.1, which needs dask 2025.3.1.
