# Toys were identical if an alias seeded them beside a `seed()`

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** With `from numpy.random import seed as set_seed` and any call of `seed()`, `set_seed(index)` had no effect.

**Cause.** [No state counted](bug-seed_call_without_arguments_makes_toys_identical.md) if every call of that name lacked arguments. A getter such
as `options.seed()` was enough.

**Fix.** The state of an integer seed counts in that case too, as it did before. Only a call whose result is discarded may use entropy.

That still missed `random`, and a draw after the seed. [Every state but fresh entropy](../remaining-shipping-differences.md) now counts.

**Test.** `test_later_call_of_seed_without_an_argument_leaves_toys_distinct` in tests/unit/test_script_state.py.
