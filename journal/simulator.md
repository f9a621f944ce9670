# The deterministic simulator

## Decision: run the servers, not only the state machines

The design suggested feeding events to the state machines. But the saving order, elections, replication and admission
are asyncio code around them, and several of the bugs below were there. So each simulated process gets a small event
loop of its own on a shared virtual clock. A pause stops that loop, a crash abandons it without running `finally`
blocks, and skew is a linear function in `time()`. asyncio iterates over sets of tasks, so tasks hash by creation
index. A seed cost 0.11 to 0.16 s of CPU, and 0.18 s after the focused scenarios were added.

## Bugs found

| Symptom | Seeds | Cause | Fix |
| --- | --- | --- | --- |
| The sub-master exits | 39 of 4,000 | An I/O error on reading a batch was not handled | The batch counts as lost |
| No query ends while all sub-masters are down | up to 28 of 4,000 | Each leader resigned after 6 s without a report, which restarted `unavailable_timeout` | A leader resigns only if a follower hears a sub-master |
| A hang with chunks queued at a site | 5 of 6,000 with the next | A grant listed only replicas that later left the site, while the master counted on another | The site returns chunks that it cannot read |
| The same, after workers moved to another site | | The master counted the sub-master's own roots as local, but packets used only workers' roots | The sub-master serves them |
| P4: a healthy site's data is missing | 2 of 6,000 | A new leader attached the site from a delayed report with no workers, and never got the capacity again | Attachment by handshake |
| A notice is applied twice | 5 of 6,000 | A delayed report attached a child again, or displaced its newer incarnation | The same handshake |
| P4: readable chunks are missing | 4 of 6,000 | After two failures, the timeout ended the query even while a retry was succeeding | A final retry after the timeout, repeated while it saves chunks |
| P3: an older view, or "no such query" | 2 of 10,000 | A deposed leader still believed in its lease | Each client request confirms the term with one read, concurrently with its work |

Three more were found by reading, and the scenarios now cover them: a worker that differed only in an optional package
never attached; a query recorded the client's profile, so a client with another libc failed it; and a query whose code
no worker could store waited indefinitely. No seed showed a fourth: a master that learned late of its own takeover
extended its election lease before any renewal had succeeded. The lease now starts when the takeover is proposed.

## What did not work

- The first fix for the rotating leaders doubled each master's isolation timeout. One seed in 12,000 still stalled,
  and a 60 s timeout would have taken 270 s of terms to reach.
- The first fix for unstartable code livelocked 5 of 10,000 seeds: remote grants ignored other sites' reservations, so
  recalled chunks went straight back to the site that could not run them.
- With uniform random faults, 500 seeds caught neither the unfenced leader nor the lease that never expires. Both need
  a long outage with work in progress. Focused scenarios, and transactions that take effect after an outage, raised
  this to 4 and 1 of 500. Long partitions alone did not expose the lease (0 of 800); long pauses did.
- The checker was wrong twice. It called data available while every sub-master was destroyed, and it reported a
  worker's job as leaked when no sub-master remained to end it. Also, queries with `unavailable_timeout=0` were
  submitted before the workers had first attached; the set-up now waits for them.

## Independent check of the three corrections

A model that wrote neither the system nor the corrections compared each with the promises.

| Correction | Verdict | Change |
| --- | --- | --- |
| Data is unreachable once every sub-master is destroyed | As strict as P4: without a sub-master no packet can be saved, and destruction is permanent. The timeout and the exact missing ranges are still checked. | None |
| A worker without any sub-master has not leaked | Too wide: it exempted the whole worker, including its slots and tasks. | Only its jobs and queued packets are exempt. |
| The set-up waits for the workers | Too wide: it removed submissions to a starting cluster from every seed. | It waits only if a query's `unavailable_timeout` is below the 5 s allowed for start-up. |

Seeds 0 to 2,999 passed on their first run with both changes.

A further model, which had no part in those two changes (debc021), compared them with their parent commit. Seeds 0 to 999
passed at a31e846.

| Change | Verdict |
| --- | --- |
| Leaks | Stricter. A worker without any sub-master was not checked; its tasks and busy slots now are. For other workers, a sum of non-negative counts became two, which is equivalent. |
| Set-up | At least as strict for every promise. 275 of these 1,000 seeds now submit to a starting cluster, with no new exemption. They no longer assert that every worker attaches within 5 s, which is not a promise; the other 725 do. |

## Review after the new scheduler and rounds

A model that wrote none of these changes compared the fault tests with those of 2d79583, including how many seeds reach each path.

| Loss of strictness | Correction |
| --- | --- |
| Suspended runs of a worker without any sub-master were exempt from the leak check. They cannot resume without a lease, but nothing showed that they are ever freed. | A sub-master returns at the end of such a seed, and the check repeats without exemptions. A directed test destroys the sub-masters at a suspension. |
| No sampled seed rewrote an archive segment. The checker would have accepted a surviving old segment, and the deletion of a retained query's blobs. | Both are checked, and a directed test reaches the rewrite. |
| Four probes had become two, which either a master or a sub-master satisfied. | They are counted by role. |
| The race between truncation and the next chunk occurred for every seventh chunk index. | Every third, as before. |
| Of 500 seeds, 82 had resumed a cancelled query, which is now refused. | Those seeds stop and resume. Every cancellation is followed by a resumption that must have no effect. |
| Claims were yielded in 15 of 3,000 seeds. With the merge tree it was 43 of 500. | A directed test fills one site's disk while another has every file. It failed: each report between two write attempts reset the master's stall timer. Reports now have `has_unlogged_outputs`. Keeping the credit instead would have held the job's byte budget against other sites. |

## 100,000 seeds

Three bugs appeared only beyond 30,000 seeds. Their seeds are now regression tests. Later scheduler changes altered those
runs: at 360e978 all three passed with the bugs put back. `test_master_machine.py` and `test_submaster_machine.py` now have a direct
test for each, which fails with its bug.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 32510 | The sub-master exits | It duplicated a packet of a job that had ended and been granted again |
| 78376 | A hang | Each retry grant reset a root's waiting time, so its oldest chunks were never read by another worker |
| 92236 | A hang | The master never confirmed a contested chunk whose site had yielded its claims |

## 105,000 seeds with the new scheduler and rounds

The sweep had 100,000 ordinary seeds, 2,500 with reduce-scatter rounds and 2,500 with skims. Four failed; all pass at 5069181.

| Seed | Cause | Correction |
| --- | --- | --- |
| 54917 | A stall. After a late delivery from its previous incarnation, a worker kept an unclaimed partial of which only a part was accepted. | e678721: acceptance and revocation share `discard_overlapping`. |
| 2001917 | A leak. `asyncio.TaskGroup` discards a cancellation that coincides with an error, so a retrying caller never ended. | 5069181: in `run_all`, cancellation takes precedence. Direct uses of `TaskGroup` are unchanged. |
| 55060, 2002233 | The simulator's model began a chunk without a lease, which a real executor never does. | 7adbfef, with the checker unchanged. |

A model that wrote none of these changes confirmed the third correction against the executor's code, and that all seven
planted bugs are still caught. By reading, it found one gap that remains: a truncation that arrives while `complete_result`
awaits derived files can release an oversized chunk that `_run_parts` still bisects. That risks recomputation, not double counting.

## Workers that all change sites

One of 100,000 seeds failed at aa02ef6. In seed 39882, every worker had moved to another site, and offered no slots while it finished a long
run before its return. The leader saw no worker, and ended two queries `incomplete` although their data was available, which violates P4.
`unavailable_timeout` no longer runs while the cluster has no slots but still has runs. A drained cluster has none, so its queries still end.

Seed 53610 failed in the next 100,000, at cfeec5f, with another form of that fault: the workers had no run left, but still offered no slots
while they delivered their outputs. While workers are attached and none offers a slot, the timeout is now at least 13 s, their drain
timeout plus the silence timeout. Waiting indefinitely was rejected, since workers that an operator has drained look the same. Both
rules infer a change of site, which `Capacity` should state. The repeat at bfaf182 was stopped after 55,000 seeds, without a failure.

## An order that depended on the hash seed

The determinism test failed now and then on different commits, and always passed when it was repeated on a later one. Our guesses were wrong: load, the garbage
collector, and a tree that changed during the test. A failure in a fixed clone repeated in about half of all new processes, and never within one. The messages of two such runs
first differed in the order of a site's storage roots: `Capacity` iterated over a set of a member's roots. That order reached a message only on some commits and seeds. With an
ordered loop, 100 seeds are equal under six hash seeds. The earlier failures were not traced, so they may have had another cause.

## 100,000 seeds on the new design

At afb0f2ea, seeds 0 to 99,999 all passed, at 0.61 CPU s each. So did 3,000 with starved workers and 4,000 with skims. About 53,000 seeds of all ranges on three earlier commits had found these:

| Seeds | Rule | Cause | Change |
| --- | --- | --- | --- |
| 7104401 | Liveness | The injected race in a run's truncation depended only on the lowest released chunk, so it hit every run, also after the faults. The real executor excludes that race. | After the faults, it hits only every second run. |
| 2103228, 2103636 | P4 | Faults failed every store of a skim's only worker for longer than `unavailable_timeout`. That fails the query as documented, but the rule knew only full disks. | The rule accepts this from the record of runs. An independent model limited it to workers with a single peer. |
| 2113019 | Liveness | A publication waited forever after the loss of all sub-masters. | Fixed |
| 2102002, 2111341, 2121740 | Leaks | A third copy stayed at the only remaining site. | The first two are fixed. The last is a known issue. |
