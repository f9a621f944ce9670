# A change to a cached result was dropped

**Found by** an independent model that tested analyses.

**Symptom.** After `get_config()["cut"] = 300` on a cached function, workers used 100.

**Cause.** Caches were neither compared nor shipped.

**Fix.** The client sends a digest and, if it is small, the value of each entry. An executor still calls the function,
for its effects on libraries and its own paths, and takes the client's result if the digests differ. An entry that
shares objects with other shipped state is inserted without a call, which would repeat the effect that linked them.
Inserting all entries was rejected, since it would skip a cached `register_everything()`.

**Cost.** A cached histogram that a trial call has filled is now refused, like a global one.

**Test.** `test_change_to_a_cached_result_of_the_client_is_shipped` in tests/unit/test_function_caches.py.
