# A script's settings of numpy, `warnings` and `decimal` did not apply on workers

**Found by** an independent model that tested analysis code.

**Symptom.** After `np.seterr(all="raise")`, a fit that should have failed returned NaN.

**Cause.** Only the options of pandas were sent.

**Fix.** Error modes, print options, and the decimal precision and rounding apply during each call of the analysis, but not to the merging
of its outputs. So do warning filters, if the script has set any and one raises. Those of a test runner alone are not sent.

**Test.** `test_settings_of_numpy_decimal_and_warnings_apply_to_the_analysis` in tests/unit/test_script_state.py.
