# A deleted module variable existed again on workers

**Found by** an independent model that tested analysis code.

**Symptom.** `getattr(config, "SCALE", 1)` found the value after `del config.SCALE`.

**Cause.** A variable that the client lacked counted only if bytecode named it.

**Fix.** If the analysis uses reflection, executors delete it too.

**Test.** `test_change_is_shipped` in tests/unit/test_hidden_module_state.py.
