# Shipping the client's changes to modules

**Problem.** Workers import shipped modules from their files. Only constants that an AST pass could evaluate were
compared with the client's values, so `config.BINS[0] = 5` on a numpy array, a replaced function or a computing setter
gave a result with the old value and no message. All 18 cases of `tests/unit/test_module_changes.py` failed at 04acd23.
An assignment was also dropped, with only a warning, if the file was newer than the client process.

| Option | Verdict |
| --- | --- |
| Ship every global by value | Not built: it sends the client's paths, and overrides an edit with the old import's values. |
| Send digests, and compare them in the executor | Not built: it can only refuse, and it refuses after every edit of a computed value. |
| Record values in an import hook | Not built: it misses modules imported before livehist. |
| Import again in a new interpreter | Not built: it would load all libraries again, which takes the executors' template 1.8 s. |
| Import again in a fork of the client, and ship the differences | Chosen. |

**Cost.** `build_bundle` on the ADL and ttbar examples, one process each, on a shared machine: the first call per module
took 43 to 58 ms against 15 to 18 ms, and later calls 0.9 to 5.4 ms against 0.4 to 1.2 ms. An edit causes no new fork,
since the reference is the import of the files as the client imported them.

**Wrong guesses.**

- That a static analysis could tell settings from state. `histogram = HISTOGRAMS["met"]; histogram.fill(...)` defeats it,
  and shipping a histogram that a direct call had filled would add those events to every chunk. The executor instead
  hashes the shipped values before and after each chunk, and fails the query if one changes. 0.1.0 ran such an analysis
  on the imported state, which was right for an accumulator and wrong for a setting.
- That the newest of all files could decide whether a difference may be an edit. Writing `analysis.py` after importing
  `config` then refused `config.YEAR = 2018`. Only a module's own file and its imports count.
- That the client's fork stands for a worker. It has the client's environment, so `YEAR = os.getenv("YEAR", "2016")`
  showed no difference. Modules that read the environment are imported a second time without it.

The AST pass remains, because a constant must be assigned before the modules that derive values from it are imported.

## Differences that are not changes

The guard against modified values refused `STATE = {"start": time.time(), "count": 0}`, which differs from every import.
A used `singledispatch` function and an evaluated `cached_property` also counted as changes; `lru_cache`, numba functions,
loggers and regular expressions did not. Digests now omit the dispatch cache, and the reference import evaluates the
cached properties that the client has evaluated on global objects.

| Option for nondeterministic values | Verdict |
| --- | --- |
| Do not ship a variable in which two imports differ | Not built: it drops `config.SEED = 5` without a message. |
| Ship it without the guard | Not built: a `count` that a direct call incremented would be added to every chunk. |
| Guard only the leaves that differ | Not built: a chunk that fills `COUNTS["b"]` would return the client's `COUNTS["a"]`. |
| Lift the guard if the client's value differs only in leaves in which two imports differ | Chosen. |

The first submission of a set of changed variables costs one more import, or two if one of them is nondeterministic.
Timestamps in whole seconds are equal in consecutive imports, so they are recognized by their value or format.

## System calls per submission

Each system call releases the GIL, so a client with busy threads spent most of a submission listing and reading unchanged
files. The collected files are now cached, and validated by one `stat` per file and searched directory. Files written in
the last 3 s are not cached, since a second write could leave their timestamps equal.

A repeated `build_bundle` of a package of 53 files went from 1,095 file system calls to 75, and from 13.2 to 15.9 ms to
1.1 to 1.8 ms (medians of 50 calls; three alternating runs against 04acd23). inotify could remove the rest, but it misses
edits from other hosts of a network file system, and was not built.

## Edits after the import

Shipping the edited files with the client's objects combined an instance from the old `__init__` with the new `process`:
20 instead of 10 or 60. An assignment of the value that the first import had given was dropped.

| Option | Verdict |
| --- | --- |
| Apply the edit if the analysis is a plain function and the client has changed nothing | Not built: an assignment of an equal value cannot be seen. |
| Ship the files as they were at the import | Not built: the user's edit would be ignored without a message. |
| Ship modules by value | Not built: it loses the effects of an import on libraries, and fails for a model that cannot be pickled. |
| Compare with an import of the current files, and refuse a difference after an edit | Chosen. |

This removed the history of file contents, both AST passes, the import without the environment, and the repeated imports
for nondeterministic values, which the sections above describe. The child assigns literals between its imports instead,
and the executor's test for trial calls ignores timestamps. A reload keeps the definitions that an edit removed, so those
are not differences.

## Files and variables that were not sent

| Option | Verdict |
| --- | --- |
| Send all variables, or each file that a string in the code names | Not built: tokens would be stored with the query. |
| Create a placeholder for each file | Not built: C code would read an empty file, and root can open any mode. |
| An audit hook | Not built: `os.stat` raises no event, and each `id()` would call the hook. |
| Send the names, and patch `open`, `os.stat` and the directory listings | Chosen. Only a failed lookup consults them. |

Refusing every listing of a directory with a withheld file would refuse `glob("*.json")` beside a README, so listings show
the names and only an access is refused. At first livehist's own listing of the scratch directory saw them too. The names
are part of the code version, so a new file in the working directory costs one more numba compilation.

## Cost of these rules

Ranges of the medians of three alternating runs on a shared machine, with the ADL example as the edited module:

| Milliseconds | 0b0f531 | With these rules |
| --- | --- | --- |
| `build_bundle` after an edit and a reload | 43 to 44 | 22 to 26 |
| The same call again | 1.9 to 2.5 | 3.0 to 3.4 |
| `run_local` of one chunk, which starts an executor | 25 to 30 | 25 to 29 |
| CPU time of an empty chunk | 0.13 to 0.14 | 0.14 to 0.16 |
| First and second `build_bundle` of WrCoffea, in one run | 1,393 and 111 | 517 and 90 |

## Lookups that stayed silent

A script of 19 forms of lookup, each compared with a direct call, found five that differed without an error. Absolute paths differ
only between machines.

| Form | Change |
| --- | --- |
| `../x`, `Path(__file__).parent.parent` | Refused whether or not the client has the file. Listing the client's ancestors would send the names in a home directory. |
| An absolute path | The client sends which of the paths in its code exist. Refusing every miss would refuse `if os.path.exists("/cvmfs")`. |
| A file in a command | Its words are checked like lookups. |
| `rglob` from the working directory | It skipped the link to a package. Links are expanded at the first listing, since a package can have thousands of files. |
| `find .` in a subprocess, and C code | Unchanged. Placeholders of mode 000 would cover files, but root opens them, and `os.walk` ignores an unreadable directory. |

Two faults of the guard itself had no test. Its check of the client's own directory never fired, because it took its own
frame for the caller. And it refused every script in the working directory that used `livehist.jit` or numba, since
`inspect` looks for the script's file; the tests had defined such functions in modules or cells.

Changes to installed packages cannot be found by a second import, which would take seconds per package, nor by comparing
scalars in the executor, which differ by machine. The assignments in the script's or notebook's text are shipped instead.

These changes added about 150 lines to shipping and the state handling, which a review had expected to lose 700 by sharing
one traversal. The three traversals answer different questions: what pickles refer to, what two imports agree on, and what
can be restored in place. The remaining saving is in refusing aliases, views and changed module values, which are released
behaviour. Neither was attempted.
