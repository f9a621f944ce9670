# An option that a function read had its default on workers

**Found by** an independent model that tested analysis code.

**Symptom.** `parse_known_args()` in the analysis ignored `--cut 50`.

**Cause.** Executors had no arguments.

**Fix.** They get the client's after their imports, if the analysis's functions name `argv` or a parsing method. Values of options that are
named like credentials are replaced. Refusing the read would have stopped notebooks, whose kernels have arguments too.

**Test.** `test_function_reads_the_arguments_of_the_script_except_credentials` in tests/unit/test_script_state.py.
