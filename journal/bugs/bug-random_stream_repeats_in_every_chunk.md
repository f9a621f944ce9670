# Every chunk drew the same random numbers

**Found by** an independent model that tested analyses.

**Symptom.** A generator that the first call created, or a seed that each call incremented, gave all chunks one stream.
Cached toy parameters instead differed in each chunk.

**Cause.** Restoring the state makes every chunk a first call. A cached function that draws is called again in each
chunk, from that chunk's stream.

**Fix.** A cached function runs with all generators seeded from its name and arguments, and the chunk's streams continue
afterwards.

The other two are refused. Executors record each explicit seed. If a call has seeded and changed state, the chunk runs
again on that state, and its halves on the initial one. A seed that the second call no longer uses, while it draws other
numbers, and that does not depend on the chunk, would repeat. Mixing the chunk's seed into it was rejected: nothing
separates it, at the time of seeding, from a seed per event.

Toy parameters that the first call stores in an attribute still differ between chunks. That looks like a memo of
per-event numbers, which is correct.

**Cost.** An analysis that seeds a generator and changes state takes two to four more calls per executor and data set.

**Test.** `test_seed_that_depends_on_earlier_calls_is_refused` in tests/unit/test_state_between_chunks.py, and the two
tests of random numbers in tests/unit/test_function_caches.py.
