# An unused module with a required option refused the submission

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A module that only plotting code imports called `parse_args()` with a required option, and the submission
failed.

**Cause.** Repeated imports [have no arguments](bug-module_command_line_option_ignored.md), and an optional import could
raise anything but `SystemExit`.

**Fix.** Both the reference import and the executor skip such a module.

**Test.** `test_module_that_the_analysis_does_not_need_may_require_an_argument` in tests/unit/test_import_check.py.
