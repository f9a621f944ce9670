# Telling a silent leader from a busy one

## Problem

Views must resume within 8 s of losing the leader, of which the takeover needs about 4 s. A paused or partitioned leader
closes no connection, so the client sees only a call that does not return. A leader that is rounding a 200 MB view looks
the same.

## Options

1. A short call timeout, then a search for the leader. Rejected on paper: any timeout short enough for the target also
   abandons a slow but healthy call, and repeating that call adds load to a leader that is already late.
2. Chosen: the call runs in a thread with a long timeout, which doubles when it expires. Once the call is 1 s overdue, the
   client asks the other masters in parallel, four times a second, and leaves only when one names itself as the leader.
   A follower's opinion is not followed, since it names the lost leader until the takeover. Long polls last 2 s, so the
   probes start before the takeover ends, and a healthy cluster gets no probes.

## Measurements

Three masters with etcd, three sites 40 ms apart (emulated), `view_interval=0.2`, on a 32-core VM with a load average of
about 60. The longest gap between views, three faults of each kind:

| Fault | Gap |
| --- | --- |
| Leader paused | 4.1, 4.4, 3.9 s |
| Leader's site partitioned | 4.9, 3.8, 4.2 s |
| Leader killed | 4.0, 4.1, 4.9 s |

A silent leader costs no more than a killed one, so the takeover is the limit and not the client.

## Round trips

Submit to result is two sequential calls. Artifacts up to 256 KiB travel with the submission, `result()` polls for the
final view only, and the manifest is fetched in parallel with that poll, then cached. A one-file query on one site took a
median of 57 ms (47 to 68 ms, 20 runs after a first of 176 ms) on the same busy machine. The three were built together,
so their separate gains were not measured.
