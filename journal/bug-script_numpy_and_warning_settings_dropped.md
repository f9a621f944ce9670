# A script's settings of numpy, `warnings` and `decimal` did not apply on workers

**Found by** an independent model that tested analysis code.

**Symptom.** After `np.seterr(all="raise")`, a fit that should have failed returned NaN.

**Cause.** Only the options of pandas were sent.

**Fix.** Error modes, print options, and the decimal precision and rounding apply during each call of the analysis, but not to the merging
of its outputs. So do warning filters, if the script has set any and one raises. Those of a test runner alone are not sent.

That first overrode the settings of a module which only a function imports, a regression that a model found by testing the fix. What such an
import changes now replaces the client's value in all later calls, and a local module's filters precede the client's. Those of an installed
package do not: an executor may have imported it beforehand, so they would depend on its template, and their only effect would be to
withdraw an error that the script has asked for.

**Test.** `test_settings_of_numpy_decimal_and_warnings_apply_to_the_analysis` and
`test_settings_of_a_module_that_a_function_imports_override_those_of_the_script` in tests/unit/test_script_state.py.
