# A module's `jitclass` instance with an unassigned field crashed the client

**Found by** a model that tried to ship such instances. Release 188a457 did not compare them.

**Symptom.** The submission ended in a segmentation fault if a string, container or nested instance was not assigned yet. With two references
in a cycle, it did not end.

**Cause.** The comparison with a new import read every field, and numba follows a null pointer. Each read also creates a new Python object, so
IDs did not reveal cycles.

**Fix.** A field whose memory is zero is not read. Instances are identified by the address of their data.

**Test.** `test_instance_of_a_module_may_have_unassigned_fields_and_cycles` in tests/unit/test_jitclass_in_script.py.

That test also failed on workers, as in 188a457: the signature of a class that refers to itself cannot be unpickled, and made the index of the
shared numba cache unreadable. Such a signature is no longer saved.
