# A script's subclasses were absent from `__subclasses__()`

**Found by** an independent model that tested analysis code.

**Symptom.** No cut was applied.

**Cause.** A class is pickled without its subclasses, which no code names.

**Fix.** If the analysis names `__subclasses__`, the descendants of its classes are pickled first, in their order, unless a shipped module
creates them.

**Test.** `test_subclasses_that_the_script_defines_are_found_in_their_order` in tests/unit/test_script_state.py.
