# Tests of etcd failed on an overloaded machine

- **Found by:** a model that ran about seven etcd clusters on three cores, and another that tested the operator's tools.
- **Symptom:** With 6 and 12 test processes on two cores, one and three of about 70 tests failed. A master of an external
  etcd once did not start for two minutes.
- **Cause:** The tests of the store's interface make each call once, and a call times out after 1 s so that a failover
  is quick. The master's check of etcd's limits sends 20,000 comparisons. Each timeout doubled the next one, but the
  small request before the repetition halved it again.
- **Fix:** That check has its own timeout of 60 s. The tests that need no failover extend the timeouts of calls, commits
  and elections. The tests of faults keep theirs.
- **A further failure,** with 8 processes on etcd 3.5.30: a member started without reading its counter from etcd. It gives that
  up after 5 s, by design, since its peers may need it for a quorum, and then relies on their copies of the counter. The
  test holds those copies back, to show that etcd is asked. It keeps its timeouts, so it can still fail on so overloaded a machine.
- **Reverted:** An independent model found that longer timeouts or a retry had weakened that test and four other tests of faults.
- **Test:** `tests/cluster/test_etcd.py` and `tests/cluster/test_external_etcd.py`, with 12 processes on two cores.
