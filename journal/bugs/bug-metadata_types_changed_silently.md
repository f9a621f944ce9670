# Metadata arrived with other types

**Found by** an independent model that tested analyses.

**Symptom.** A tuple or numpy array in a data set's metadata arrived as a list, so `2 * weights` repeated it and a
comparison with a tuple was false.

**Cause.** `check_metadata` passed the values through MessagePack, which also turns sets, dates, enums and dataclasses
into plain data.

**Fix.** Tuples, sets, dates, decimals, and numpy numbers and arrays are stored as tagged dicts, which the executor and the client's data
set listings decode. Other types are refused. Stored metadata has no tags and reads as before. Refusing tuples too would
have been simpler, but they are ordinary.

**Test.** tests/unit/test_metadata_types.py.
