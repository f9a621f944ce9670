# Losses that the journal and the documents admitted

Each row was admitted at 188a457, or found there by reading. The other broken promises are in
[admitted-bugs-faults.md](admitted-bugs-faults.md).

| ID | Admitted | Outcome |
| --- | --- | --- |
| L1, D3 | Two disks or one site hold every copy of a derived file | [Fixed](bug-one_site_or_host_holds_both_copies.md) with several sites. A cluster with one site keeps two copies, and its guarantee keeps that exception. |
| B4, D4 | A site's outage recomputes saved chunks | [Fixed](bug-site_outage_recomputes_saved_chunks.md). A chunk whose every copy is lost must still run again, since nothing else has its rows. |
| L2 | A master resumes from a memory snapshot, or is rolled back by half a second without a reboot | No fix: neither its process nor its disk can show the difference. It stays among the failures that are not covered. |
| L3 | Two masters' disks, or the sole master's, are lost | Outside the failure model. A restore no longer [deletes later derived files](bug-older_backup_deletes_later_skims.md). |
| L4 | A zeroed sector of etcd's log passes for a torn write | [Fixed](bug-zeroed_log_sector_undoes_commit.md), except in the log's last half second. |
| L5 | A large blob has two copies for 10 s | [Fixed](bug-young_blob_corruption_loses_result.md). A sole master still does not scrub, since it has no copy to repair from. |
| L6 | An evicted request runs again | [Fixed](bug-evicted_request_runs_again.md). A deletion by age that spans a failover still reports only the later part of its count; it deletes the right queries. |

## Leads

| Lead | Outcome |
| --- | --- |
| With external etcd, a sole master serves from an unmounted disk | [Fixed](bug-external_etcd_master_without_disk_loses_results.md). |
| `run_local` replaces a skim of other files with the same relative names | [Fixed](bug-trial_on_skim_file_replaces_full_skim.md). |
| A drain returns too early after a failover | [Fixed](bug-drain_after_restart_ignores_repaired_copies.md). |
| A failover between a publication and `complete`, with a second writer | [Fixed](bug-republication_overrides_later_version.md). |
| Archiving races with `resume()` | Not a bug, by reading: archiving holds the query's lock, and a request that holds the old object is repeated. |
| A failed read of a table of URL indexes lets its blobs be collected | Only a cache is lost: an executor without an index parses the file. |
| A lost index changes promoted types | [Fixed](bug-lost_index_changes_promoted_types.md) for a power loss. An index that is deleted by hand before the publication still has that effect. |
| etcd releases with known faults are accepted | Those that can lose data [are refused](bug-accepted_etcd_release_cannot_load_records.md). Those with stale reads after a pause are not, since that would refuse Debian's. A deposed leader that such a read misleads still cannot commit, and deletes no derived file of a later term. It could serve one old view. |
| Three masters restored from backups, NOSPACE at 8 GiB, a leftover `disk-is-current`, a removed master that still runs | Not tried. |
