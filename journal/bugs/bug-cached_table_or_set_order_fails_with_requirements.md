# With other package versions, a cached table fails and a set's order is not the client's

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** If the script has called a cached loader of a DataFrame and the query requires another pandas, the query
fails with a `TypeError`. That worked in 188a457. With other versions, `np.array(list(set(...)))` silently keeps the
worker's order, and `list(set(...))` is refused.

**Cause.** The client's cache entries are unpickled whatever the versions. An executor [with other
packages](bug-client_values_replace_those_of_requirements.md) recognizes a reordering only in lists and tuples.

**Fix.** A cached table is a pickle of its own, which only the same version of pandas opens. Another compares a digest of its own table
as CSV, and refuses a difference. Executors run with [the client's hash secret](client-hash-secret.md), so their own import has its order.

**Test.** `test_cached_table_of_another_version_of_pandas_is_compared_and_not_unpickled` in tests/unit/test_client_state.py.
