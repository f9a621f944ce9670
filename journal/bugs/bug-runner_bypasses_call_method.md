# `Runner` called `process` of a plain callable

- **Found by:** an independent model that tested the clients.
- **Symptom:** The selection in `__call__` was skipped if the object had a method called `process`.
- **Cause:** The adapter chose by the attribute, whereas coffea chooses by the class `ProcessorABC`.
- **Fix:** A callable that is no `ProcessorABC` is called.
- **Test:** `tests/cluster/test_runner_inputs.py`, against coffea
