"""Checks the rows of derived files against coverage, from its own record of fsyncs, deletions and transactions."""

import json
import re
from collections import defaultdict

from livehist.catalog.manifest_codec import decode_manifest
from livehist.model.derived import DERIVED_ROOT_PREFIX, list_part_files
from livehist.model.queries import Status
from tests.simulation.divisions import list_all_chunks
from tests.simulation.kernel import Violation
from tests.simulation.missing_data import was_detached


def list_rows(ranges):
    return [(name, entry) for *_, name, start, stop in ranges for entry in range(start, stop)]


def reports_lost_files(info):
    return info.status is Status.FAILED and info.error.startswith("no data set was published")


class DerivedChecker:
    def __init__(self, world):
        self._world = world
        self._ranges_by_name = {}
        self._holders_by_name = defaultdict(set)  # The roots that have fsynced a file and have not deleted it.
        self._files_by_query_id = {}  # Of the queries that run or can be resumed.
        self._dataset_files_by_query_id = {}
        self._lost_names = set()  # No disk had them when their query saved its last chunk, nor has had since.

    def record_sync(self, root, name, content):
        if self._ranges_by_name.setdefault(name, ranges := json.loads(content)) != ranges:
            raise Violation("invariant", f"{root} wrote different rows under the existing name {name}")
        self._holders_by_name[name].add(root)

    def record_listing(self, names):
        self._lost_names.difference_update(names)

    def record_deletion(self, root, names):
        self._world.counts["derived file deleted"] += 1
        if referenced := sorted(self._list_referenced_files(root).keys() & names):
            raise Violation("P2", f"{root} deleted {referenced}, which committed metadata references")
        for name in names:
            self._holders_by_name[name].discard(root)

    def record_commit(self, query, state, partials, subject):
        status = state.info.status
        if status is Status.COMPLETE and state.coverage and query.id not in self._dataset_files_by_query_id:
            raise Violation("P4", f"{subject} completes the query before its data set exists")
        if status in (Status.COMPLETE, Status.CANCELLED):
            self.forget_query(query.id)
            return
        files = [file for partial in partials for file in list_part_files(partial.derived)]
        self._check_files(sorted(files, key=lambda file: file.name), query.plan.list_ranges(state.coverage), subject)
        if files != self._files_by_query_id.get(query.id):
            self._lost_names.update(file.name for file in files if not self._has_copy(file.name))
        self._files_by_query_id[query.id] = files

    def record_dataset(self, query, manifest_content):
        is_known = query.id in self._dataset_files_by_query_id
        self._world.counts["data set relocated" if is_known else "data set published"] += 1
        files = list(decode_manifest("", manifest_content))
        self._check_files(files, query.plan.list_ranges(query.plan.all_chunks), f"the data set of {query.id}")
        if not is_known and (lost := self._lost_names.intersection(file.name for file in files)):
            raise Violation("P2", f"the data set of {query.id} has {min(lost)}, which has had no copy since its commit")
        self._dataset_files_by_query_id[query.id] = files

    def check_lost_files(self, history, state, subject):
        """A saved chunk may be named in the query's error only if one of its files had no reachable copy."""
        self._world.counts["lost files reported"] += 1
        files, hosts = self._files_by_query_id[history.query.id], self._world.hosts

        def is_reachable(file, host):
            return file.name in host.store.files and not was_detached(self._world, host, history.started_at)

        lost_rows = {
            row
            for file in files
            if not any(is_reachable(file, hosts[root.removeprefix(DERIVED_ROOT_PREFIX)]) for root in file.replicas)
            for row in list_rows(self._ranges_by_name[file.name])
        }
        plan, ranges = history.query.plan, re.findall(r"^(\S+) \[(\d+), (\d+)\): ", state.info.error, re.MULTILINE)
        reported_rows = set(list_rows((name, int(start), int(stop)) for name, start, stop in ranges))
        chunks = plan.build_chunks(all_chunks := list_all_chunks(history.query, state.coverage))
        chunk_rows = [set(list_rows([(chunk.file.name, chunk.start, chunk.stop)])) for chunk in chunks]
        if not reported_rows or any(rows & reported_rows and not rows & lost_rows for rows in chunk_rows):
            raise Violation("P4", f"{subject} reports {ranges} as lost, but their files were reachable")
        if state.coverage != all_chunks or state.missing_chunks_by_reason:
            raise Violation("P4", f"{subject} reports lost files, but does not cover all chunks and miss none")

    def forget_query(self, query_id):
        self._files_by_query_id.pop(query_id, None)

    def list_leaks(self):
        """Return the files that no commit references, and those without exactly the copies that the nodes allow.

        That is two or, if several sites remain, three at two sites or more.
        """
        world = self._world
        if all(host.is_destroyed for host in world.list_hosts("submaster")):
            return []
        hosts = [host for host in world.hosts.values() if host.store and not host.is_destroyed]
        names_by_root = {DERIVED_ROOT_PREFIX + host.name: host.store.files.keys() for host in hosts}
        published = [file for files in self._dataset_files_by_query_id.values() for file in files]
        files = [file for files in self._files_by_query_id.values() for file in files] + published
        leaks = [
            f"{root} has {sorted(surplus)}"
            for root, names in names_by_root.items()
            if (surplus := names - {file.name for file in files})
        ]
        site_by_root = {DERIVED_ROOT_PREFIX + host.name: host.site for host in hosts}
        site_count = min(2, len(set(site_by_root.values())))
        for file in files:
            holders = {root for root, names in names_by_root.items() if file.name in names}
            replicas = names_by_root.keys() & file.replicas
            is_recorded = holders == replicas if file in published else holders >= replicas
            is_spread = len(set(map(site_by_root.get, holders))) >= site_count
            if holders and not (is_recorded and is_spread and len(holders) == min(site_count + 1, len(hosts))):
                leaks.append(f"{file.name} is in {sorted(holders)}, and has the replicas {file.replicas}")
        return leaks

    def _has_copy(self, name):
        return any(name in host.store.files for host in self._world.hosts.values() if host.store)

    def _list_referenced_files(self, root):
        file_lists = [*self._files_by_query_id.values(), *self._dataset_files_by_query_id.values()]
        return {file.name: file for files in file_lists for file in files if root in file.replicas}

    def _check_files(self, files, expected_ranges, subject):
        for file in files:
            if len(holders := self._holders_by_name[file.name].intersection(file.replicas)) < 2:
                raise Violation("P2", f"{subject} references {file.name}, which is durable only in {sorted(holders)}")
        ranges = [item for file in files for item in self._ranges_by_name[file.name]]
        if list_rows(ranges) != list_rows(expected_ranges):
            raise Violation("P1", f"{subject} has the rows {ranges}, but covers {expected_ranges}")
