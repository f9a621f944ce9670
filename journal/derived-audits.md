# Auditing a large skim

**Problem.** On 480 workers, a skim of 64,000 parts saturated the leader: two thirds of a core went to audits, each of which planned the replicas of every part. After the last
chunk, the publication waited for a further `unavailable_timeout` for parts whose nodes had been lost minutes earlier.

| `benchmarks.derived_audits --parts 32000`, one run each | CPU while it runs, 29 audits | Publication |
| --- | --- | --- |
| Before | 19.2 s | 4.2 s |
| Only parts that are out of place, suspect or urgent are planned | 5.7 s | 1.8 s |

Audits of one query are also at least a second apart per 10,000 files, which matters from 48,000 parts on 480 workers and is not in the table. Incremental audits were not built: the
listings would need a change log on every node. Every audit still lists all files.

Counting every absence from the departure of the nodes was tried first. It recomputed a part after an outage that an existing test expects to be awaited. So only a part that
was unreachable for a whole timeout before the publication began is recomputed at once. None of this has been repeated on 480 workers.
