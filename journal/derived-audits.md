# Auditing a large skim

**Problem.** On 480 workers, a skim of 64,000 parts saturated the leader: two thirds of a core went to audits, each of which planned the replicas of every part. After the last
chunk, the publication waited for a further `unavailable_timeout` for parts whose nodes had been lost minutes earlier.

| `benchmarks.derived_audits --parts 32000` (at a0177ffa), one run each | CPU while it runs, 29 audits | Publication |
| --- | --- | --- |
| Before | 19.2 s | 4.2 s |
| Only parts that are out of place, suspect or urgent are planned | 5.7 s | 1.8 s |

Audits of one query are also at least a second apart per 10,000 files, which matters from 48,000 parts on 480 workers and is not in the table. Incremental audits were not built: the
listings would need a change log on every node. Every audit still lists all files.

Counting every absence from the departure of the nodes was tried first. It recomputed a part after an outage that an existing test expects to be awaited. So only a part that
was unreachable for a whole timeout before the publication began is recomputed at once. None of this has been repeated on 480 workers.

## The whole path, with real masters

That benchmark timed only the state machine, and at its default size it looped for ever, since its fake plan lacked the lost chunks. `benchmarks.simulated_skim` replaces it.
**Wrong guess: that audits were still the main cost.** In the first 82 s, they held the masters' GIL for 4.4 of 29 s. Unpickling all parts of the total from its merge process, at every
commit, and freeing the previous copy took 7.9 s, on the event loop and growing with the parts.

| Change | Gain by itself |
| --- | --- |
| A commit reads only its batches' parts from the merge process | Those 7.9 s left the profile. |
| After a commit, the replicas are asked only for the new names. The audit runs if one lacks a copy, or the record has too few. | No audit in a run without faults, by a unit test. Not timed alone. |
| Files that only need verification are not planned; placements are cached | Not timed alone |
| A run that only awaits its copies frees its slot, up to one such run per slot; a copy fetches the index beside the content | Real workers at three sites, 96 chunks of 0.3 s: saved after 10.4 s instead of 16.5. A scan takes 10.0. |
| A combination reads 12 parts ahead, and locates their nodes in one call | The same run's publication: 1.4 s instead of 2.7 |
| 512 attempts instead of 128, no duplicate while tasks are queued; 128 node-local calls per site instead of 16 | Not timed alone |

| 64,000 parts under faults, one run each on four shared cores | All saved, s | Complete, s | Masters' CPU s until then; afterwards | Leader at the last chunks |
| --- | --- | --- | --- | --- |
| Before | 147 | 235 | 56; 44 | 49%, rising |
| After | 107 | 164 | 32; 28 | 29%, level |

The simulated executors read ahead in both rows, so the table omits that gain, and the old version completes there. The simulators' cores were the limit in both.

**Failed on the way.** With 512 attempts, each finished one made every late task scan all workers: 10.6 CPU s. Such a task is now skipped unless a slot is free.

**Not built.**
- Listings as deltas, with an index of all copies on the leader. An audit after a fault or before the publication still lists all files, at most once per second and 10,000 files.
  Its 480 calls would remain, and the index would cost memory for every file.
- Trusting a commit's records without asking. After a failover, the leader cannot know whether a node was erased between a file's copy and its commit.
- Recomputing lost parts before `unavailable_timeout`: they belong to saved chunks, and [that violated P2](derived-life-cycle.md).
