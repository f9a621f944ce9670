# Settings that were dropped without an error

| Symptom | Cause | Fix |
| --- | --- | --- |
| A script that `runpy` executed assigned `library.SCALE = 4`, and workers had the default. | Only the source of `__main__` was read. | Every local file that is running, that defined a pickled function, or whose path is a literal argument of `run_path` or `exec`, is read too. |
| A script's assignment to a library was dropped if only a dynamically imported member of a package used that library. | Only import statements that are reachable from the analysis counted. | If the code imports dynamically, the libraries of all shipped modules count. |
| After a symbolic link to a module got a target of equal size and modification time, the old target's bytecode was shipped. | The new reuse of `__pycache__` compared its time only with the target's. | The link's own time counts too. |
| `plt.rc(...)` and `plt.style.use(...)` had no effect on workers. | Only assignments to `rcParams` were repeated. | The changed `rcParams` apply during each call, like numpy's print options, if the analysis imports matplotlib. |
| `isinstance(token, str)` was false for a withheld variable, and its `repr` was the placeholder's. | The placeholder refused `isinstance` only in the module that had it as a global. | It reports the real class to user code, so a search among variables works, and refuses `repr`. `type` and `is` cannot be observed, and are a known issue. |
| A chunk that imported a module through `sys.path.insert` was refused for writing a `.pyc` file. | The check for files in the working directory counted bytecode. The tests' machine had `PYTHONDONTWRITEBYTECODE=1`, which hid it. | Bytecode is exempt. |

A warning filter with `append=True` in a module that a function imports is a case of [a known issue](bug-settings_of_guarded_import_leak_into_later_chunks.md).
A module that opens an unshipped file during its import got the remedy in all four forms that were tried.

**Tests.** tests/unit/shipping/test_script_state.py, tests/unit/analysis_state/test_fresh_analysis.py.
