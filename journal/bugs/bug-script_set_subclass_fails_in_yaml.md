# A script's set arrived as a subclass

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** `yaml.safe_dump` rejected it, and `type(value) is set` was false.

**Cause.** A subclass carried the order whenever the seed 0 gave another.

**Fix.** With [the client's secret](client-hash-secret.md), a plain set with that order is nearly always found. The subclass remains for members that
hash by address, and for some large sets.

**Test.** `test_small_set_of_strings_is_a_plain_set_and_its_differences_have_the_order_of_the_client` in tests/unit/test_ordered_sets.py.
