# The copy of a list argument was added element by element

- **Found by:** the fixes of values and pages.
- **Symptom:** `allowed = runs.copy(); allowed += extra` added the numbers.
- **Cause:** A writable result lost the type of a list argument.
- **Fix:** `copy` returns a writable form of that type, with the same refusals.
- **Test:** `tests/unit/test_compiled_semantics.py`.
