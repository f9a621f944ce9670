# A configured structlog refused the analysis

**Found by** an independent model that tested analysis code: a regression from 188a457.

**Cause and fix.** Those of [loguru's log file](bug-log_file_of_loguru_refuses_analysis.md): `structlog.configure` counted as a setting that must be shipped.

**Test.** `test_package_that_a_call_of_the_script_modifies_is_shipped` covers the rule. The script passes with structlog itself.
