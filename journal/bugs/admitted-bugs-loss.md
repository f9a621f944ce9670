# Losses that the journal and the documents admitted

Each row was admitted at 188a457, or found there by reading. The other broken promises are in
[admitted-bugs-faults.md](admitted-bugs-faults.md).

| ID | Admitted | Outcome |
| --- | --- | --- |
| L1, D3, X11 | Two disks or one site hold every copy of a derived file | [Fixed](bug-one_site_or_host_holds_both_copies.md) with several sites. A cluster with one site keeps two copies, and its guarantee keeps that exception. |
| B4, D4, X5 | A site's outage recomputes saved chunks | [Fixed](bug-site_outage_recomputes_saved_chunks.md). A chunk whose every copy is lost must still run again, since nothing else has its rows. |
| L2, D9, X9 | A master resumes from a memory snapshot, or is rolled back by half a second without a reboot | No fix: neither its process nor its disk can show the difference. It stays among the failures that are not covered. |
| L3, X8 | Two masters' disks, or the sole master's, are lost | Outside the failure model. A restore no longer [deletes later derived files](bug-older_backup_deletes_later_skims.md). |
| L4 | A zeroed sector of etcd's log passes for a torn write | [Fixed](bug-zeroed_log_sector_undoes_commit.md), except in the log's last half second. |
| L5 | A large blob has two copies for 10 s | [Fixed](bug-young_blob_corruption_loses_result.md). A sole master still does not scrub, since it has no copy to repair from. |
| L6 | An evicted request runs again | [Fixed](bug-evicted_request_runs_again.md). A deletion by age that spans a failover still reports only the later part of its count; it deletes the right queries. |
| X6, T1 | The last run on 490 machines recomputed saved chunks, and was not repeated | That many machines are not available. [24 workers at six sites](derived-copies.md) recomputed none under 17 faults. |
| X10 | Restoring an external etcd discards later commits | Not a bug: it is the loss of that store. After the documented restore, earlier results are served and later derived files stay (`tests/cluster/test_external_etcd.py`). Without the masters' directories of the same time, the blobs of later queries are collected. |
| W10 | Parts keep different types if none holds all values | [Fixed](bug-skim_parts_have_different_schemas.md): the query fails, and the earlier version stays. |
| H16 | RDataFrame 6.38 crashes on an empty RNTuple | ROOT's fault on a valid file. An empty skim needs that file for its columns. |

## Leads

| Lead | Outcome |
| --- | --- |
| With external etcd, a sole master serves from an unmounted disk | [Fixed](bug-external_etcd_master_without_disk_loses_results.md). |
| `run_local` replaces a skim of other files with the same relative names | [Fixed](bug-trial_on_skim_file_replaces_full_skim.md). |
| A drain returns too early after a failover | [Fixed](bug-drain_after_restart_ignores_repaired_copies.md). |
| A failover between a publication and `complete`, with a second writer | [Fixed](bug-republication_overrides_later_version.md). |
| Archiving races with `resume()` | Not a bug, by reading: archiving holds the query's lock, and a request that holds the old object is repeated. |
| A failed read of a table of URL indexes lets its blobs be collected | Only a cache is lost: an executor without an index parses the file. |
| A lost index changes promoted types | [Fixed](bug-lost_index_changes_promoted_types.md). |
| etcd releases with known faults are accepted | Those that can lose data [are refused](bug-accepted_etcd_release_cannot_load_records.md). Those with stale reads after a pause are not, since that would refuse Debian's. A deposed leader that such a read misleads still cannot commit, and deletes no derived file of a later term. It could serve one old view. |
| A leftover `disk-is-current` or `force-new-cluster` | [Fixed](bug-leftover_recovery_file_discards_commits.md). |
| A lost manifest blocks every drain | [Fixed](bug-lost_manifest_blocks_drains.md). |
| `verify_dataset` calls an intact copy changed | [Fixed](bug-copy_without_index_reported_as_changed.md). |
| A flipped bit in `state.json` | [Fixed](bug-corrupt_member_state_is_trusted.md). |
| A sole master cannot start on a full disk | [Fixed](bug-sole_master_cannot_start_on_full_disk.md). |
| Concurrent copies time out together on slow links | The timeout allows for 16 copies that share 1 MB/s (`tests/unit/test_copy_timeouts.py`). On a slower link, a drain fails with that cause. No timeout at all would let one hung disk stop a query's repairs. |
| Audits log corrupt files that are intact | Fixed: an audit hashed the surplus copies that it had just deleted (`tests/unit/test_derived_repair.py`). |
| Empty metadata whose first term commits nothing passes for upgraded | Fixed: its records decide, and not its term (`tests/unit/test_history.py`). |
| The first start after an upgrade is on empty disks | The nodes have no ID yet, so they adopt the empty cluster's and then refuse the real one. Nothing is deleted, and the remedy in the message works. |
| An empty disk hears a peer of another cluster first | By reading, it may keep that ID and wait. Its log names the cause, and it has no data to lose. |
| Masters of an external etcd that were moved to new addresses | [Fixed](bug-moved_external_etcd_master_skips_disk_check.md). |
| A master that is upgraded on a full disk | [Fixed](bug-master_upgraded_on_full_disk_deletes_no_blob.md). |
| NOSPACE | A cluster with a quota of 4 MiB clears the alarm and keeps its records (`tests/cluster/test_etcd.py`). With 1 GiB, writes resumed 1.7 s after the alarm. The default of 8 GiB was not tried, for lack of disk space. |
| Three masters restored from backups | Run after an upgrade from 188a457, with backups from before it, from after it, and one of each. Each served its data sets, and no derived file was deleted. |
| etcd 3.6 and 3.7 | No build was available: Debian has up to 3.5.30, and conda-forge 3.4.16. Their options and log format still follow their source only. |
| A drain returns although a full master cannot store the new manifest | Not a loss: the copies exist, and audits find them by their names. A drain waits if the old manifest names no remaining copy. |
| A flipped bit in `cluster-id.json` | Fixed: it made the node foreign. Version 2 has a checksum (`tests/unit/test_site_identity.py`). |
| A removed master that still runs | `cluster init` refuses to remove a member. A sole master was copied to another host while its original ran on. The copy served every data set that it knew, and kept the files of the others. The original had no site, so its queries did not start and its deletion removed no file; it cannot know of its successor. With an external etcd it [is fenced](bug-moved_external_etcd_master_skips_disk_check.md). |
| Growing a sole master of an external etcd to three during the upgrade | No deadlock on real processes, from 188a457's state: with the new masters first, with all at once, and with the old one moved too. Each served the earlier result. In the last case, a new master that starts before the moved one exits with a message, and starts afterwards. |
| A drain beside a restarting node, and with slow polls | Fixed: [the first](bug-drain_fails_while_node_with_space_restarts.md), and [the second](bug-slow_polls_keep_drain_from_failing.md). |
| Workers do not store the cluster ID | [Fixed](bug-empty_master_and_submaster_serve_as_new_cluster.md). Reading that code also showed [a loss after a restore](bug-restored_master_and_submaster_delete_later_skim.md). |

The tests of the retention clock and of evicted requests were run against seven mutations of those fixes. One survived: an
interval that omits the reading before it. It has its own test now.
