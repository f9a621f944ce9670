# A script's set whose members refer to it had another order

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** Weights belonged to other members if a method of their class read the set. A subclass of `set` lost its order too, and 1,500
sets that shared large objects took 40 to 50 s to submit.

**Cause.** The form that carries the order built the set after its members, so it could not close a cycle. Finding cycles pickled the
members of each set once more.

**Fix.** An inner reference gets the empty set, and the outer one fills it. After the load, each set of objects is checked for its order and
for stale hashes, since a class gets its `__hash__` late. One that cannot be refilled is replaced in its holders. A subclass is refilled, or
its class gets an `__iter__` with the client's order. No order of insertion is searched for members that hash by address: those 1,500 sets
run in 0.7 s, as at 188a457.

**Cost.** 60,000 sets of three numbers take 2 to 4 s of CPU time to submit, against 0.1 to 0.4 s at 188a457. It grows linearly.

**Test.** `test_set_whose_members_refer_to_it_has_the_order_and_members_of_the_client` and the three tests after it in
tests/unit/test_ordered_sets.py.
