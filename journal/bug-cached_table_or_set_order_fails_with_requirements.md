# With other package versions, a cached table fails and a set's order is not the client's

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** If the script has called a cached loader of a DataFrame and the query requires another pandas, the query
fails with a `TypeError`. That worked in 188a457. With other versions, `np.array(list(set(...)))` silently keeps the
worker's order, and `list(set(...))` is refused.

**Cause.** The client's cache entries are unpickled whatever the versions. An executor [with other
packages](bug-client_values_replace_those_of_requirements.md) recognizes a reordering only in lists and tuples.

**Fix.** None yet. Call `cache_clear()` before submitting, and sort the set.

**Test.** tests/known_issues/scripts/cached_table_or_set_order_fails_with_requirements.py, an expected failure.
