# A generator whose seed was kept for a log was refused

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** An analysis that stored the seed of its lazily created generator was refused for stored random numbers.

**Cause.** The check saw a stored value and outputs that both depended on the seed, but not that one caused the other.

**Fix.** It exchanges the value alone, and refuses only if a later output changes.

**Test.** `test_other_state_from_random_numbers_is_accepted` in tests/unit/test_stored_random_numbers.py.
