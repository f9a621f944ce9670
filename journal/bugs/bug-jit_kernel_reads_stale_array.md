# A cached kernel read an array of an earlier chunk

**Found by** an independent model that tested the fast paths.

**Symptom.** From an executor's second chunk on, a compiled function read an enclosing table as the first chunk had left
it.

**Cause.** Kernels are cached by the content of such arrays, but numba embeds only the address of one that is not
contiguous or exceeds 1 MB.

**Fix.** The kernel is compiled with private copies of its arrays, also of those in tuples, modules and default
arguments.

**Cost.** One copy of each array per kernel.

**Test.** `test_kernel_does_not_read_the_array_that_it_was_first_compiled_with` in
tests/unit/test_compiled_constants.py.
