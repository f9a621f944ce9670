# The client's home directory, time zone and pandas options were dropped

**Found by** an independent model that tested analyses.

**Symptom.** A correction under `Path.home()` was skipped, local times were UTC, and `pandas.set_option` had no effect
on the workers.

**Cause.** Only spelled-out paths were checked, `TZ` was fixed, and only assignments to packages were repeated.

**Fix.** The client sends the entries of its home directory that the code names, and a missing one is refused. It sends
its time zone, with the zone's file, since the C library falls back to UTC silently. It sends the options of pandas that
differ from their defaults.

A call that configures another installed package is still not repeated. Comparing a package's state between processes
fails on its lazily filled caches and machine-dependent values, and replaying the script's calls would repeat their side
effects.

**Test.** `test_local_time_is_that_of_the_client`, `test_file_that_only_the_home_directory_of_the_client_has_is_refused`
and the test of assignments in tests/unit/test_import_check.py.
