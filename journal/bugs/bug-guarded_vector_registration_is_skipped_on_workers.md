# A module's registration that depends on absent behaviors was skipped

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** A class under `if ("*", "Momentum4D") not in ak.behavior:` was undefined on workers, and `setdefault` silently kept vector's class.

**Cause.** [An attempt](bug-module_imported_before_behaviors_of_script.md) registered vector's behaviors before all imports.

**Fix.** It was reverted.

**Test.** `test_module_may_register_a_behavior_that_the_script_later_replaces` in tests/unit/test_script_state.py.
