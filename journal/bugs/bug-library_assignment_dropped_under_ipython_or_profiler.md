# An assignment to a package was dropped under `ipython script.py` or a profiler

**Found by** an independent model that tested analysis code.

**Symptom.** Workers used the package's own constant.

**Cause.** IPython's empty history hid the script's file, and under cProfile `__main__` is the profiler.

**Fix.** Both sources are read, and the script's globals come from the stack.

**Test.** `test_assignment_to_a_package_is_repeated_under_a_launcher` in tests/unit/test_script_state.py.
