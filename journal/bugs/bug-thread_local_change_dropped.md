# A change to a thread-local object or context variable was dropped

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** Workers used the value from the import of a module's `threading.local` or `ContextVar`.

**Cause.** Neither can be pickled, so both were compared by their `repr`.

**Fix.** They are compared and pickled with the values of the submitting thread.

**Test.** The first test in tests/unit/test_client_state.py.
