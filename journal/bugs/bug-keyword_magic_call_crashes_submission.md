# A magic call with keywords failed the submission

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** `run_line_magic(magic_name=..., line=...)` anywhere in the script raised `ValueError`.

**Cause.** The parser of assignments unpacked positional arguments.

**Fix.** It skips a call without them.

**Test.** `test_circular_import_runs_once_and_a_magic_call_may_have_keywords` in tests/unit/test_import_check.py.
