# One differing package version skipped the executor's import check

**Symptom.** A module whose import gave other values on a worker went unnoticed if any package that it imports had another version there.

**Cause.** Values may legitimately follow from the version, so the whole comparison was skipped.

**Fix.** Only the variables that the sources derive from that package are exempt, and the query's log names those that differ.

**Test.** `test_another_version_of_a_package_exempts_only_the_values_that_derive_from_it` in tests/unit/analysis_state/test_import_check.py.
