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

**Test.** tests/unit/test_configured_packages.py; the open form is in tests/unit/test_open_analysis_bugs.py.
