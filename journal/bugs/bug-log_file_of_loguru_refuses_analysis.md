# A log file of loguru refused the analysis

**Found by** an independent model that tested analysis code: a regression from 188a457.

**Cause.** `logger.add("run.log")` counted as [a call that configures a package](bug-package_configured_by_call.md), and the open file could not be shipped.

**Fix.** loguru and structlog are treated like `logging`: their configuration stays in the client. Dropping every configuration that cannot be shipped
was rejected, since it would lose settings that change results.

**Test.** `test_package_that_a_call_of_the_script_modifies_is_shipped`, with a mock of loguru.
