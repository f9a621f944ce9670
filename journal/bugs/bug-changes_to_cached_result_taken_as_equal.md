# Small changes to a cached result were taken as equal

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A change of 3% to one item of a large float32 table, and the exchange of one `object()` for another, were
dropped.

**Cause.** A summary had 16 blocks, whose tolerance for rounding hid one item. Digests ignore identity.

**Fix.** A summary has up to 1,024 blocks. Variables and cached results are also compared by the names of the sentinels in them, and
a shipped sentinel stays the module's. A first version took every instance without attributes for a sentinel, and refused objects
with a `cached_property`.

**Test.** tests/unit/test_value_summaries.py, and `test_exchanged_sentinel_is_shipped` in tests/unit/test_client_state.py.
