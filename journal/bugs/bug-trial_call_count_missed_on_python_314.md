# A trial call's counter was not refused on Python 3.14

**Symptom.** A count of calls that a trial call had left entered every chunk. Also, a script's `jitclass` failed with `KeyError`, and a module's annotated one was refused.

**Cause.** Python 3.14 loads `0` with `LOAD_SMALL_INT`, so the constructor's initial value was unknown. From 3.13 on, numba requires `__firstlineno__` and
`__static_attributes__`. The closure of a class's `__annotate_func__` holds the whole class, which differs between imports.

**Fix.** That instruction counts as a constant, the two attributes are shipped, and that function is not compared.

**Test.** `test_value_that_a_trial_call_initialized_is_refused_if_it_changes_the_outputs` and tests/unit/shipping/test_jitclass_in_script.py, on Python 3.14.
