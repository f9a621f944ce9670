# Stalls and exceptions that the journal and the documents admitted

Each row was admitted at 188a457, or found there by reading. "Not reproduced" means that no attempt was made at its scale:
the runs here used one machine.

| ID | Admitted | Outcome |
| --- | --- | --- |
| H1, X27 | One slow machine stalls a busy cluster | [Fixed](bug-slow_worker_stalls_queries.md) where other programs take its cores. A scan of data that only it stores still runs at its speed, and a chunk that computes cannot be made faster by a duplicate. |
| H2, B1 | A second master fails during a rejoin | [Open](bug-master_fault_during_rejoin_stalls_cluster.md); the options are unsafe. |
| H3 | Rebooted masters wait for the third | [Open](bug-rebooted_majority_waits_for_third_master.md); no safe fix exists. |
| H4, X29 | 300 queries saturate a sub-master | A speed miss. 300 users with a query each completed beside 800 million events, across a sub-master restart and a leader kill, with two workers. Not reproduced with hundreds. |
| H5 | Ten 22 MB queries did not end on 480 workers | Not reproduced. [Repeated deliveries](bug-slow_decoding_causes_endless_redelivery.md) are a possible cause, and are fixed. |
| H6, H9 | Unexplained stalls after failovers | Not reproduced. Two causes of slow takeovers are fixed: [a view request](bug-large_view_request_delays_failover.md) and [large pages](bug-large_record_page_delays_failover.md). Whether they explain these is unknown. |
| H7 | A site saved nothing for 21 s after two failed rounds | No promise bounds the time to save. A worker that fails rounds is then left out of them. Not reproduced. |
| H8 | Publication waits while both holders of a part are down | Not a bug: P2 forbids recomputing saved chunks sooner. |
| H10 | Benchmarks passed their time limits | Not reproduced; a later run of every section had none. |
| H11 | A query whose blob no master has is suspended | Not a bug: it waits for a master that may have the blob, and can be cancelled. A lost [code blob](bug-corrupt_code_blob_fails_new_queries.md) no longer affects new queries. |
| H13, B10 | One user's 2,000 queries slow the others; shares are uneven in bursts | A speed miss. Waiting queries no longer [starve planning](bug-waiting_trials_starve_planning.md) or [space views](bug-many_queries_delay_views.md) without a bound. |
| B2, X12 | Two leaders fail in a row, or two masters cannot vote | Beyond what three masters tolerate. A shorter lease would end terms on a busy leader. The guarantees now list it as a known stall beside P3, not inside it. |
| B3, B9, X15 to X17 | Views are more than 5 s apart | The one timer that caused it is [capped](bug-many_queries_delay_views.md). The rest is the time of a chunk or a transfer, or a query that waits for its user's others: a speed miss. |
| B5, X2, X4 | A duplicate may start up to 2.5 s after its chunk was saved | No fix: a worker cannot learn of a commit at the instant that it happens. Its outputs are never counted. |
| B6 | Data is called missing while all workers change sites | Fixed: `Capacity.is_changing_sites` replaces both inferences (`test_no_chunk_is_missing_while_all_workers_change_sites`). |
| B7 | A truncation may release a chunk that is still being bisected | Not reproduced. It could only repeat unsaved work, since claims decide what is counted. |
| B11, X30 | The brief's typical query was never run | Its 800 million events now ran with the exact count, as 400 files with 1,000-event clusters and as 20,000 files. Each event had one byte, and the files were hard links. 40 TB on 600 workers has still not been run. |
| X3 | Nodes that lie | Outside the brief's failures. |
| X7, X23 | Reachable data is listed as missing after three crashes, or at a quota | Not silent: the ranges and the reason are listed, and `resume()` tries again. The attempts now go to [different workers](bug-small_worker_makes_data_missing.md). |
| X13 | The 10 s include the transfer | No fix: a link carries what it can. |
| X14 | The history checker excuses faults of sub-masters and of two masters | `run` and `check` no longer do. The test under `pytest` keeps the old rule, because H2 and H3 can fail the strict one. |
| X26 | A full sub-master disk has no timeout | [Fixed](bug-full_submaster_disk_hangs_queries.md). A writing query without its files fails with their ranges, which is as loud as `incomplete`. |
| X28 | Some outputs bypass reduce-scatter | A speed limit; results are the same. |

## Leads

| Lead | Outcome |
| --- | --- |
| Foreign exceptions in merges, rounds, commits, runs, scans and plan preloading | Each fails one query, or is logged and retried (`test_exception_fails_one_query`). |
| Unbounded logs in reports, entries in grants, missing ranges, definitions and plan keys | All have byte limits. Revoking more than 10,000 tokens of one user is refused with a message, and changes nothing. |
| A leader that only some sites reach | [Fixed](bug-leader_without_inbound_keeps_term.md). So is [one that only clients cannot reach](bug-leader_unreachable_for_clients_keeps_term.md). |
| A cut link to a friend's site | Fixed: a failed chunk with friends is tried at every site (`test_chunk_with_a_friend_that_fails_where_it_is_stored_goes_to_another_site`). |
| A healed site keeps its long delivery time | It gets fewer chunks of that job until its next batch: a speed miss. |
| A spill to a full ZFS raises SIGBUS; 2,048 stalled transfers exhaust the threads | Not reproduced. The first would be a crash of one node, and the second ends with the transfers' 60 s timeout. |
