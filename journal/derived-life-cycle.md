# Repair, publication and privacy of derived data

## Problem

A skim ended `complete` with its rows gone, and replaced its intact predecessor, after two disk losses 20 s apart. The
collector skipped running queries, compared file counts, and looked only when the set of nodes changed or every 300 s.
Publication never checked the stores, and waited 900 s for one paused worker.

## Decisions

The alternatives below were rejected by reasoning; only the chosen design was built.

**Audits by name, triggered by digests.** Keeping every store's listing on the leader is simpler, but costs memory per
file. The leader keeps one digest per query and store, and lists names when a digest or a reference changes. Repair,
deletion, relocation, draining and the check before publication are all outcomes of that one audit. A running query is
also audited after its commits, because a part that was sealed before a disk loss can be committed after the repair.

**Recompute files, not chunks.** Removing a chunk from the coverage would break P3, and its histograms cannot be
subtracted. So a worker runs the chunk again and only its files are kept, if their row counts match. If that fails, the
query ends `failed`, with the ranges in its error, and can be resumed. It first ended `incomplete`, but `missing` then
overlapped `coverage`, and the simulator needed an exemption from P4. `incomplete` without missing ranges would break the
other half of P4. `get_view()` still has the histograms.

**Recomputing unreachable parts after 10 s was a mistake.** On 490 machines, a skim had waited 25 s for two killed workers that held both
copies of a part. 1da20b9 therefore recomputed such parts speculatively. The next run violated P2 with 393 repeated chunks, 383 of them
while a site was cut off for 40 s, and only one query gained, by about 10 s. It is reverted. That run also showed that a publication had one
deadline for all its files, so separate short outages could add up to `unavailable_timeout`. Each file now has its own.

**Digests obey the audit rate limit.** That run had about two audits a second while workers restarted. Each digest that
differed, or arrived during an audit, started the next audit at once; a unit test reproduces this. The interval counts
from the previous audit's start, so an isolated disk loss is still repaired at once. The limit is per query.

**The replacement rule compares events, not options.** A trial can be limited by a file name, `entries` or a work item.
Files match by name or content, so a refreshed or moved file is still the same source.

**Share of a disk.** A fixed share per user wastes the disk when few users write. A user gets three quarters of what the
others leave instead, so the next user always finds some space.

**Executors do not see the store.** They could read every user's skims from it. Local derived files now pass through
the daemon's reader processes. The cost of that was not measured.

**A store inside a storage root is hidden, not refused.** `LocalCluster({"site": "."}, state_directory="state")` is a
valid configuration, and a node cannot know the stores of others on a shared file system. The scanner therefore omits each
directory below a store's version file.

## Results

One run each, on one shared machine.

| Case | Before | After |
| --- | --- | --- |
| Copy restored after a restart with an empty disk | up to 300 s | about 1 s |
| The same, with an old disk of equal file count | never | under 1 s |
| Friend query with 1 of 3 workers paused | 900 s | 5 s |
| Skim with 1 of 4 workers cut off from its peers | over 60 s | 6 s |
| 400 data sets published with three masters and TLS, on two cores | no leader kept its term | 9 s, no leader change |

## What failed

Private entries were first written under the key of a public one, while memory used the new key. Every reproduction and
the simulator passed; only a test that shared, replaced and then restarted the master read the old version.
