# A shipped thread-local object lost its constructor's arguments

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** The analysis's threads had the default settings.

**Cause.** Each thread calls the constructor again, and the copy was created without arguments.

**Fix.** They are read through the garbage collector, and pickled.

**Test.** `test_other_thread_constructs_a_shipped_thread_local_object_with_its_arguments` in tests/unit/test_client_state.py.
