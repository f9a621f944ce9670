# One request log for all mutating calls

## Problem

A client repeats a call whose response is lost. Each call had its own defence: `submit` looked for its query ID,
`delete_dataset` named the manifest that it meant, and registrations stored their last 1,000 results. `stop`, `resume`,
`create_token` and `revoke_tokens` had none, because doing them twice in a row is harmless. With another call in between
it is not: behind a proxy that drops responses, a repeated `resume` undid a `cancel`, and a repeated `create_token` undid
a revocation.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Compare and set: `stop` names the attempt that it means | Needs a read before each call, and a version for each kind of object. Revoked tokens and deleted queries would need tombstones. |
| Client sessions with sequence numbers | Exact garbage collection, but sessions must be opened and expired, and a client's threads have several calls in flight. |
| Outcomes in the leader's memory | A failover is the usual cause of a lost response. |
| Outcomes in the metadata store, written with the change | Chosen: `storage/metadata/request_log.py` |

## Details that matter

- Refusals and calls without effect are stored too. Otherwise a delayed copy of `stop` on a stopped query ends its next
  attempt. These calls now cost one commit; others gain one key in a commit that they already made.
- The stored outcome of a call on a query is empty, and the leader answers with the current `QueryInfo`. An info can
  have 1 MB of metadata, and a new leader loads every outcome.
- A registration that joins a running scan writes nothing itself. Its outcome follows in a commit of its own, before its
  response. If the leader fails in between, the call has not been answered and runs as a new one.
- Deletion by age takes several commits, and the outcome is the last. After a failover in between, the repetition
  deletes the rest and counts only those.
- Eviction is by count, from the user who has the most. It needs no clock, and a busy user cannot displace another's
  outcomes.

The simulator used to tolerate a delayed copy that resumed a query. It now fails if a status changes after the request
for it has been answered.

## Cost

Three masters on one busy 32-core machine, from killing the leader to a client's next answer, three runs each: 3.08 to
3.11 s with an empty log, then 3.33 to 3.47 s with 10,000 outcomes. That is why the log is no larger.
