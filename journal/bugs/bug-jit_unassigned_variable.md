# An unassigned variable raised nothing in compiled code

- **Found by:** an independent model that tested fast paths.
- **Symptom:** It was zero, and an unassigned record killed the process.
- **Cause:** numba initializes every variable with zero bits.
- **Fix:** A pass finds the reads that some path reaches without an assignment, and tests a flag before them. Other
  loops compile to the same code.
- **Test:** `tests/unit/test_compiled_semantics.py`.
