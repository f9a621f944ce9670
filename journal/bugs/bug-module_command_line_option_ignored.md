# A module's command-line option had its default on the workers

**Found by** an independent model that tested analyses.

**Symptom.** `python run.py --cut 300` completed with the cut 100, which a module had parsed at its import.

**Cause.** The reference import kept the client's `sys.argv`, so it found no difference.

**Fix.** Neither the reference import nor an executor has arguments, so the global differs and is shipped. Sending
`sys.argv` was rejected, since it can hold a token.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
