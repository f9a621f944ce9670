# One corrupt etcd database deleted a result on all masters

**Found by** an independent model that tested operations.

**Symptom.** One bit changed in a query's record on one master. Once that master led, it deleted the result's blob on
all three.

**Cause.** etcd's database has no checksums, and a member answers from its own copy. The collector acted on what it
read.

**Fix.** Every transaction updates one checksum over all records, and a leader verifies it before its first read or
write. A checksum per value was rejected: it misses a lost or renamed record. The checksum alone is not enough either.
A member with a corrupt fence rejects all later transactions, so its old records match their old checksum. Two members
must therefore confirm the fence and the checksum. Members also compare their entries after each start and every 5
minutes, and the one that differs from both peers rejoins. A first attempt used etcd's hash of a revision, which the
JSON gateway of 3.4 does not serve.

Cost: a new leader makes two more round trips and keeps the encoded records in memory. Each comparison transfers the
records once. With an external etcd, only the checksum applies.

**Test.** `tests/unit/test_record_checksum.py`, `tests/cluster/test_etcd_corruption.py`.
