# PyROOT failed in an executor's second chunk

**Symptom.** An analysis that used `ROOT` worked only in each executor's first chunk.

**Cause.** `ROOT` loads its compiled code at its first use, so it was taken for a pure Python package. Its Python state was restored after the chunk, while its C++ state was not.

**Fix.** A package that has a shared library in its directory is not restored.

**Test.** `test_package_that_loads_its_shared_library_at_first_use_is_not_reset` in tests/unit/analysis_state/test_fresh_analysis.py.
