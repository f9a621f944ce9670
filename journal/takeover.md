# A takeover with a hung leader or many large results

**Problem.** After [the first design](failover.md), views were over 5 s apart if only the leader's process hung, and 8 to 9 s with 15 watched results of 20 MB, or 22 s with 60. The conditions are those of that file.

## A hung process

Followers cannot tell a stopped process from one that holds the GIL, and a leader must survive a stall of 2 s. Its own host can.

| Option | Verdict |
| --- | --- |
| A lease of 2.4 s, or one that adapts to recent stalls | Not built. It would depose busy leaders, which loses running registrations, and 2.4 s leave no margin. |
| A native thread that renews without the GIL | Not built. It would also renew for a deadlocked process. |
| **A child process that reads the threads' states in `/proc`** | Built. After nine samples without a heartbeat of the event loop and without a thread that is runnable or waits for a disk, it overwrites the renewal key. |

That write ends no term. A leader that resumes renews, and the followers' proposals then fail, so the safety argument is that of any early takeover. Detection takes 1.1 s instead of 3 s. With one query, on five shared cores, the gaps were
3.4 s for a hang, 2.8 to 3.2 s for a kill and 3.6 to 3.7 s for a paused host, in two faults each. In the simulator, all of seven phases are below 5 s with the report, and up to 8.3 s without.
A busy leader, and any with an external etcd, keeps its 3 s.

Loading fell from 0.4 to 0.6 s to 0.2 to 0.3 s: later pages of the records, and the first comparison with the other members, are serializable reads.

## Many large results: missed again

All queries began at once, so the oldest view waited for the bytes of all others. The earlier attempt had ordered reads and writes, but not the samples, which decide what there is to write. A new leader now admits
nine queries at a time, the oldest view first, to the load of its total, its sample and its commit.

An idle 32-core virtual machine; the gap of the median and of the last query, for each fault. The host was contended in the first three rows.

| Queries | Design | Paused | Killed |
| --- | --- | --- | --- |
| 15 | All at once | 10.6, 12.4; 6.8, 8.8 | 5.9, 8.2; 5.6, 7.5 |
| 15 | In turns of seven | 5.6, 6.4; 6.8, 7.4 | 6.2, 6.9; 5.8, 6.3 |
| 15 | Also samples every 2.2 s | 5.3, 5.7; 5.9, 7.2 | 5.7, 6.6; 4.9, 6.5 |
| 15 | **Turns of nine, no second sample before the last turn, and samples within 110 MB/s** | 6.5, 7.4; 5.4, 6.4 | 5.6, 6.3; 4.4, 4.8 |
| 8 | The same | 4.3, 4.9; hung: 4.7, 5.3 | 4.8, 5.3 |
| 60 | Turns of seven, on a contended host | 14.9, 21.3 | |
| 60 | The final design | 16.0, 20.0 | |

The order works: the oldest view's commit came 0.6 to 1.2 s after the sites had attached, and the newest one's after 3.1 to 4.0 s. The shorter interval takes up to 2.4 times the samples' bytes, for 4 to 19 watched results.

**The limit.** Two surviving masters have one link, which carries a total in 0.17 s. The takeover takes 1.7 s and a first commit 0.7 s, so the last of N views cannot come before 2.4 + 0.17 (N - 1) s: 4.8 s for 15, and 12.4 s for 60, plus its
age at the fault. The first view cannot come before the sample interval plus 2.4 s, and 15 results fit an interval of 2.7 s. So 15 are at the limit even with a perfect order, and 60 are far beyond it.

With 60, commits ran at about 3 per second, half of the link's rate. That was not traced. The repair of inherited totals starts after 5 s and uses the same link, so it is the first suspect.

| Not built | Why |
| --- | --- |
| Followers that hold the totals | Loading overlaps with the sample, and fetches use the link's idle direction. Every total on both followers would halve the views without a fault. |
| A follower pulls each batch from its site, as a delta | It avoids the one link. By the same count 15 would still take about 5 s and 60 over 7 s, and every master would fsync up to 340 MB/s. |
| The sub-master's log as the second copy | One master and one sub-master would then lose saved outputs. |

## The checker's gaps

`fault_runs/small` ran for 150 s each, with two seeds before the changes and four after them, on five cores at loads of 19 to 40. The seeds differ, so the runs do not measure a gain. Two of the later four had no gap over 5 s.

| Cause | Gaps | Remedy |
| --- | --- | --- |
| Two of three masters or their etcd members down, paused or without disk space | 5.3 to 9.5 s | Five masters |
| The leader's site on a link of 40 Mbit/s, on which 22 MB take 4.4 s each way | 6.4 to 11.3 s | None. A leader could compare its links with the followers' and resign, but the first gap would stay. |
| The leader runs for an eighth of the time, and so keeps renewing | 8.3 s | None |
| Its children, with the detector and etcd, killed 0.6 s before a hang | 5.9 s | The detector now restarts at once, and tries every member. Not run again. |

No view was wrong, and none lagged more than 4.2 s. One run started two chunks at the instant of their view, which is within the lease.

A last run had 28 faults of leaders only, often two at once, and two large queries. No answer was wrong, and the lag was at most 3.1 s, but 12 gaps were over 5 s, up to 10 s. The eight that the checker printed each followed two or three faults
of masters. The one episode that was traced had no quorum: the leader paused while another master had yet to rejoin with an empty disk. That master had not begun its rejoin in the 4 s for which a quorum existed; why is unknown.

## 6.1 s on 480 workers

The run left a timeline and the client's times, but no log. The new leader had all sites at 20.1 s, and its first batch only at 22.8 s. The views came at 17.3, 23.4 and 23.8 s, and added 3.6 and 0.1%.
Commits are a second apart and a sample adds 0.1%, so the view at 23.4 s was the old leader's last commit. The client thus reached the new leader at about 22.3 s, which is one probe's timeout after the election, and only its request
made the query watched. That is an inference: on one machine, five faults gave 2.7 to 3.7 s.

| Change | Removes |
| --- | --- |
| A query with a recent commit counts as watched for 3 s, and its first sample has no delay | The sample's wait for a client |
| A client repeats an unanswered probe after 0.75 s on another connection, and does not wait for the lost leader's probe | Up to 2.5 s |
| An epoch postpones a sample only while batches arrive | Up to 1.3 s of a view's age at the fault, since an epoch of 80 workers takes 2 s |

On 480 workers, two losses of the leader then gave **2.9 and 3.0 s.** The watcher's request came 0.04 and 0.35 s after the records were loaded. The changes were not measured apart, and a lost probe may simply not have recurred.

A skim beside open traffic still had 7.7 s, of which 6 s followed its first batch. The leader used a whole core, and its ticks were 40 ms late. It decoded and merged a query's blobs, up to 32, in sequence, and each of those calls waits for
the event loop. It now decodes 16 at once and merges them in one call. The profile does not prove that cause.

## 60 results again

| One paused leader; gap of the median and of the last query | Seconds | Wait for the host's cores |
| --- | --- | --- |
| Turns of nine, repair after 5 s, as above | 16.0, 20.0 | |
| Turns of nine, repair after 20 s | 15.2, 18.4 | 135 s |
| Turns of 15, repair after 20 s | 12.9, 15.0 | 11 s |
| **Turns of 15, repair after 5 s** | 13.0, 16.0 | 3 s |

So the repair costs about a second at most, in one run each, and it keeps its 5 s: a longer delay leaves saved outputs on one master for longer. The number of turns mattered more. The limit remains 12.4 s plus the last view's age.
Eight and 15 queries were not measured again.
