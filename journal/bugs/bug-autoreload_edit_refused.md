# An edit under `%autoreload` was refused

**Found by** an independent model that tested analyses.

**Symptom.** Every submission after an edit was refused until a manual reload, although the kernel ran the file's code.

**Cause.** IPython compiles the edited function alone, and Python prepares `module.function()` with other instructions
if the source does not import `module`. Digests hashed the raw bytecode.

**Fix.** They hash the instructions without the call preparation, with jumps and handlers by instruction index.

**Cost.** Each code object is disassembled once per process.

**Test.** `test_function_that_was_compiled_without_its_module_equals_the_one_in_the_file` in
tests/unit/test_import_check.py.
