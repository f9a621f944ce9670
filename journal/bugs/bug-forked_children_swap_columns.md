# Forked children received one another's baskets

**Found by** an independent model that tested the system under stress.

**Symptom.** An analysis that read remote branches in a `multiprocessing.Pool` completed with wrong sums, called the
file corrupt, or hung.

**Cause.** The children share the executor's socket to its daemon, and only a thread lock ordered the requests.

**Fix.** A POSIX lock on a memory file orders them across processes. The file's size marks a request in progress, so if
a child is killed before it has read its reply, the next read fails instead of taking that reply. Refusing reads from
children would have made a query fail or not depending on where its chunks ran.

**Cost.** Six more system calls per remote read.

**Test.** tests/unit/test_read_channel.py.
