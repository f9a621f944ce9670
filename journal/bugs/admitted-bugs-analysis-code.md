# Faults of analysis code that the journal and the documents admitted

| ID | Admission | Outcome |
| --- | --- | --- |
| W3 | A trial call's count of calls enters every chunk. | [Refused](bug-known_w3_w4_trial_call_state.md). |
| W4 | A value that a trial call left, and that no chunk modifies, is used by every chunk. | [Refused](bug-known_w3_w4_trial_call_state.md) for a global or attribute that the first call sets from its events. Any other cannot be told from a setting, and gives what a further call in the client's process gives. |
| W5, X20 | Packages with extension modules are not reset between chunks. | [Fixed](bug-known_w5_w6_state_not_restored.md) for the options of pandas. Open for others: their state is partly in C, and a fork per chunk would lose all loaded tables and compiled code. |
| W5 | A package's change that stores a thread or connection is kept. | No bug: it is a resource, which each chunk would otherwise create again and leak. |
| W6 | Large tables are compared by `==`. | [Fixed](bug-known_w5_w6_state_not_restored.md). |
| W7 | An absolute path is refused only if the code spells it out. | Fixed for [the home directory](bug-known_w7_w8_client_inputs_dropped.md) and for paths in module variables. Refusing every other miss would refuse `if os.path.exists("/cvmfs")`. |
| W7 | A variable that the standard library reads is unset. | [Fixed](bug-known_w7_w8_client_inputs_dropped.md) for the time zone and the account name. The locale belongs to the numeric profile. |
| W7, X21 | A file or variable that only C code or a subprocess looks for is absent. | Open. inotify reported no failed lookup. A dangling link under each withheld name did record one in its access time, but it blocks creating that name, and covers no absolute path or variable. Tracing every system call would slow all analyses, and `getenv` makes none: it reads the process's own memory, so no parent, filter or file system can observe it. Sending everything would store the client's tokens with the query. |
| W8, X21 | A call that configures an installed package is dropped. | [Fixed](bug-known_w7_w8_client_inputs_dropped.md) for `pandas.set_option`, and for [direct setters in pure Python](bug-package_configured_by_call.md). Open for others. |
| W12 | Installed packages' numba code, and code with `boundscheck=False`, has no bounds checks. | No bug: it behaves as in a single process. The helpers of a `livehist.jit` loop are checked. |
| B8, D6 | A split changes rounding and random streams, so equality needs the same chunks and splits. | No fix: a single process's floating-point sums and streams depend on its chunks too, and a chunk that does not fit must be split. `view.splits` reproduces the result. |
| X19 | Equality needs the workers' library versions, instruction set and C library. | No fix: other libraries compute other bits. Nodes and clients with other versions are refused or get an environment. |
| X20 | The operating system's randomness, and numba's generators in the analysis's threads, are not reproduced. | No bug: they differ between two runs of a single process too, and are independent between chunks. |
| X20 | Objects that are declared shared or read-only are not restored. | No bug: the user has declared them constant. Attributes of loggers and numba functions [are restored](bug-numba_state_between_chunks.md). |

tests/unit/test_open_analysis_bugs.py has a test of each open row.

Leads of the models that tested analysis code:

| Lead | Outcome |
| --- | --- |
| A module's cyclic set disagrees with a list that was built from it. | Covered by [the client's secret](client-hash-secret.md) and [the order of cyclic sets](bug-script_set_that_members_refer_to_reordered.md). A set whose members hash by address is refused beside a replaced list. |
| A trial call's value goes unnoticed if the script calls another method of a setter's name. | [No fix](bug-setting_from_configuration_refused_as_trial_state.md): the query gives what a further call in the client gives, and the stricter rule refused correct analyses. |
| `pkgutil.iter_modules` finds nothing in a withheld directory. | Fixed: it lists the client's names, and importing one fails the query. |
| A pool of random numbers with a position starts again in every chunk. | No fix: no chunk can know how many numbers the others use, and the pool cannot be told from a table. |
| A script's logging level does not reach the workers. | No bug: it selects the client's own output. A module's level is set on both. |
| A `None` in a `ContextVar` or `threading.local` loses to a default at the call site. | Open: [a fix was reverted](bug-context_variable_set_to_none_ignored.md). |
| The entries of `os.scandir` are no `os.DirEntry` if the code names file times. | Fixed: `isinstance` and `repr` give what they do for the original. |
| A `ProcessPoolExecutor` that `functools.cache` keeps leaks its processes. | Not reproduced: ten chunks had at most four children, against twenty with 188a457. |
| `joblib.Parallel` with a module's functions, and `Pool.map` with a script's, fail. | Reproduced, also with 188a457; both fail with the library's error. joblib's new interpreters lack the import hook, and an executor's `__main__` lacks the script's functions. Such interpreters would also lack the guard of withheld inputs and the chunk's seed, so the error would become a silent difference. A slot has one core, so a plain loop is as fast. |
| Yama | Not tried, since the kernel here lacks it. A worker's test of the tracer treats any refusal alike. |
