# Leader election and fencing

**Problem.** Views must resume within 8 s of losing the leader, possibly together with etcd's leader. A commit that
timed out may still take effect. The same code must run on SQLite, on etcd and in the simulator.

**Options considered, not built.** etcd's leases and election API have no counterpart in SQLite or in the simulator. A
condition on the leader key alone does not stop a delayed duplicate from overwriting a later commit of the same term.

**Choice.** A renewal key that followers time with their own clocks, and a fence key that every transaction advances.
The fence allows one transaction in flight, so concurrent commits are grouped: on SQLite 60 commits take 3.1 ms
together, against 0.68 ms each. The fence also decides a retry: if the retry is rejected and the fence has the new value,
an earlier attempt took effect.

A false condition ends the term instead of returning a flag. Only the leader writes, so a false condition means that
its memory is wrong, and a new term reloads it.

**What the source of etcd 3.4.23 changed.**

- A proposal that gets no answer fails only after 5 s plus two election timeouts. The client times out after 1 s (up to
  4 s while etcd is slow), and renewals overlap instead of waiting for each other.
- A transaction that reports NOSPACE can have been applied (`quotaApplierV3.Txn`). Every error is therefore an unknown
  outcome, except a failed connection, status 404 and a learner's refusal. Only those move a transaction to another
  member.
- A value comparison with an absent key is always false, so absence is tested as version 0.

**Results** with an emulated 40 ms round trip, on a loaded machine, 3 runs each:

| Fault | Takeover | A client's next commit |
| --- | --- | --- |
| Leader and etcd's leader killed | 3.01, 4.01, 4.11 s | 3.89, 4.87, 5.01 s |
| Both paused | 3.27, 3.08, 3.26 s | 4.85, 4.71, 4.88 s |
| etcd's leader paused for 5 s, beside the leader or elsewhere | none | |
| Leader paused for 2 s | none | |

**Cost.** An idle etcd member takes 9 to 13% of a core on this virtual machine, with heartbeats every 50 ms, the
renewals, the polls and the admission counters.

**A wrong measurement.** Partitioning the leader's site first caused no takeover. The leader had failed over to the
other members' client ports, which the WAN emulator did not proxy. It now proxies them too.
