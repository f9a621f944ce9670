# A call that configured an installed package had no effect on workers

**Found by** an independent model that tested analyses.

**Symptom.** After `library.configure(year=2018)` in the script, workers used the default year. `modules=["library"]` did not help either.

**Cause.** Only assignments to packages were shipped. For a package in `modules=`, the search for variables in use did not follow its functions.

**Fix.** That search follows all shipped code. A pure Python package is shipped without being named if the script calls a function
that itself modifies its globals.

A call that modifies state through further calls, as `pyhf.set_backend` does, or a package with extension modules, remains open.
Shipping every package that the script calls was tried with `modules=` on nine packages, and broke or refused two: jinja2 failed with
its shipped lexer cache, and termcolor reads the client's `TERM`. Repeating the call needs its arguments, its order and
the branch that ran, and repeats its side effects.

Two narrower rules were built and removed:

| Rule | Outcome |
| --- | --- |
| Follow the function's calls inside its package, two levels deep | It selected 233 of sympy's 456 functions, 675 of networkx's 732, and `termcolor.cprint`, and still missed the decorated `pyhf.set_backend`. |
| Ship the package if the function is named like a setter | `pyhf.set_backend` took effect. But once the client had built a model, pyhf held weak references, and a correct analysis was refused. |

A comparison cannot tell a package's settings from its caches, and does not see those that it keeps in C.

For a call inside the analysis, treating matplotlib, scipy and xgboost like pure Python packages restored none of three settings between
chunks, and made 30 small chunks take 5 to 20 times as long. A single process also keeps such a setting for its later calls.

**Test.** tests/unit/test_configured_packages.py; the open form is in tests/unit/test_open_analysis_bugs.py.
