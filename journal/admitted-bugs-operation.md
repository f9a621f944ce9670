# Admitted weaknesses of the masters' stores, of isolation and of the tests

The earlier journal admits these. Each row says what became of it.

| Weakness | State |
| --- | --- |
| A master resumed from a memory snapshot, or rolled back to the half second before a kill | No fix. The member's own state is rolled back with it, so only a witness outside the machine on every vote could tell. It stays outside the failure model. |
| Two masters' disks are lost, or the sole master's; an external etcd is restored | Outside the failure model. A restore no longer deletes later derived files (bug-older_backup_deletes_later_skims.md). |
| A zeroed sector of etcd's log | Fixed: bug-zeroed_log_sector_undoes_commit.md. |
| Two copies of a large blob for 10 s | Fixed: bug-young_blob_corruption_loses_result.md. A corrupt copy still counts until it is read or scrubbed, but it is now one of three. |
| A repeat after its outcome's eviction | Fixed: bug-evicted_request_runs_again.md. A deletion by age still reports only the part of its count that follows a failover. |
| Analyses can reach their worker's network | By design, and in the README's limits. |
| A kernel with only one of the two isolation mechanisms, or neither | A limit of that kernel, stated in docs/operator/security.md. |
| Executors of one user's environment share /dev/shm | By design: they have one owner. |
| The AES-GCM framing of large payloads has had one review | No fault is known. It was not reviewed again. |
| Workers under an unprivileged account were not tried | The isolation and limit tests pass under `nobody`. That run found one regression (bug-numba_directory_and_memfd_escape_limits.md). |
| Runs on separate machines, and the sweep of 100,000 seeds, predate the last fixes | Still true. The sweep of ea5baec failed two seeds, whose causes are fixed ([results](history-checks.md)). |
