# Stored toys passed the check for random numbers

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** Chunks had different toys if their helper object also counted events, or if the first half of a chunk selected no event.

**Cause.** A new object was one entry, and only the first half ran as the first call.

**Fix.** New dicts and instances are split into their items. The first call is on the half that draws, and a chunk that draws nothing does
not count as checked.

**Test.** `test_numbers_that_the_first_call_stores_are_refused` in tests/unit/test_stored_random_numbers.py.
