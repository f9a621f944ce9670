# A plotting module that extended a library's class made an analysis refused

**Found by** an independent model that tested the fixes of script state.

**Symptom.** `hist.Hist.plot_cms = plot_cms` shipped that module, whose import needed a style file.

**Cause.** [Every assignment of a setup module](bug-library_assignment_in_setup_module_dropped.md) was repeated.

**Fix.** Only literals are, and those that the analysis names.

**Test.** `test_assignment_to_a_package_in_a_module_that_only_the_script_imports_is_repeated` in tests/unit/test_script_state.py.
