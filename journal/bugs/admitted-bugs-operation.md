# Admitted weaknesses of the masters' stores, of isolation and of the tests

The earlier journal admits these. Each row says what became of it.

| ID | Weakness | State |
| --- | --- | --- |
| L2 | A master resumed from a memory snapshot, or rolled back to the half second before a kill | No fix. The member's own state is rolled back with it, so only a witness outside the machine on every vote could tell. It stays outside the failure model. |
| L3 | Two masters' disks are lost, or the sole master's; an external etcd is restored | Outside the failure model. A restore no longer deletes later derived files (bug-older_backup_deletes_later_skims.md). |
| L4 | A zeroed sector of etcd's log | Fixed: bug-zeroed_log_sector_undoes_commit.md. |
| L5 | Two copies of a large blob for 10 s | Fixed: bug-young_blob_corruption_loses_result.md. A corrupt copy still counts until it is read or scrubbed, but it is now one of three. |
| L6 | A repeat after its outcome's eviction | Fixed: bug-evicted_request_runs_again.md. A deletion by age still reports only the part of its count that follows a failover. |
| S1 | Analyses can reach their worker's network | By design, and in the README's limits. |
| S3, S4 | A kernel with only one of the two isolation mechanisms, or neither | A limit of that kernel, stated in docs/operator/security.md. |
| S5 | Executors of one user's environment share /dev/shm | By design: they have one owner. |
| S6 | The AES-GCM framing of large payloads has had one review | No fault is known. It was not reviewed again. |
| | Workers under an unprivileged account were not tried | The isolation and limit tests pass under `nobody`. That run found one regression (bug-numba_directory_and_memfd_escape_limits.md). It missed that [forks were not measured](bug-shared_mappings_and_files_reach_twice_the_limit.md); after that fix, the isolation, limit, hidden-path and credential tests passed under `nobody` again (63 tests). |
| T1, T2 | Runs on separate machines, and the sweep of 100,000 seeds, predate the last fixes | Still true. The sweep of ea5baec failed two seeds, whose causes are fixed ([results](history-checks.md)). |

## Limits of the tests

| ID | Admitted | State |
| --- | --- | --- |
| T3 | The TLS fault test failed on two cores | Its limits are unchanged, and it passes in CI. Its lag still depends on the load. |
| T4, T5 | The `lag` rule excused sub-masters, and the last long run failed it | `run` and `check` now apply the brief's rule ([results](history-checks.md)). |
| T6 | Histories check neither shares, quotas, nor what `stop()` and drains save | Still so. Other tests do, such as `test_stop_during_a_failover_saves_the_finished_chunks` and `test_drained_workers_hand_over_published_saved_and_pinned_files`. The independent load runs measure the interval between views. |
| T7 | The timeout for a stalled etcd response is shown only with mock servers | Still so. A real member cannot be made to stall at a chosen byte. |
| T8, T9 | Runs on separate machines lost logs, and lacked some faults | No bug of the product. Those machines are not available; the runs on one machine have every log and fault kind. |
| T10, T15 | The simulator has no CPU time, misses stalls of seconds, and its regression seeds age | Limits of the method. Histories of real processes check the lag. |
| T11 | More races in tests are likely | True: [one](bug-test_port_taken_before_use.md) failed CI. |
| T12 | The differential test of awkward's fast paths is trivial on an untested version | No bug: the fast paths are off there (`test_untested_version_is_not_patched`). |
| T13 | The systemd units never ran with three masters or `IPAddressDeny` | Still so. The tests only verify the units with `systemd-analyze`. |
| T14 | The WAN emulator has neither loss nor congestion | Still so: this kernel has no netem. |

## Exceptions that were added to the documents

| ID | Exception | State |
| --- | --- | --- |
| D1, D2 | P3 does not hold while two masters cannot vote | Removed from P3. The stalls are [known issues](admitted-bugs-faults.md) beside it (H2, H3). |
| D5 | A cut-off site starts chunks for up to 5.5 s | No fix: it learns of the cut only when its leases end. Their outputs count once or not at all. |
| D7, D12 | A slow machine, and many queries, delay others | See H1, H4 and B9 in [admitted-bugs-faults.md](admitted-bugs-faults.md). |
| D8 | Views lag on two cores | Withdrawn before 188a457. |
| D11 | A worker holds at least 8 s of unsaved work for a 20 MB result | No bug: unsaved work is redone, and counted once. |
