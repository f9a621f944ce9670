# A compiled loop used the cut of an earlier query

**Found by** an independent model that tested the fast paths.

**Symptom.** A numba helper read a global that the analysis set from its metadata. A query with another cut returned the
count of the earlier one.

**Cause.** The key of the disk cache lacked the globals of a `register_jitable` helper. For an `njit` helper it had the
new value, but the loop was linked with the helper's old machine code.

**Fix.** The key describes `register_jitable` helpers too. `livehist.jit` compiles a copy of each numba helper with the
current values. A plain numba function bypasses the disk cache if one of its helpers has been compiled with other
values, or if it uses the user's `overload`, `jitclass`, `vectorize` or any other callable whose values the key cannot
describe.

**Cost.** Each executor compiles a function that uses such an extension itself.

**Test.** tests/unit/test_compiled_constants.py.
