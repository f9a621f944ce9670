"""Checks P1 to P4 against its own record of fsyncs, transactions, chunk executions and views.

It never reads the memory of a server.
"""

import itertools
import math
from collections import Counter, defaultdict
from typing import NamedTuple

import msgspec
from pyroaring import BitMap

from livehist.catalog.names import DATASET_PREFIX
from livehist.control.parent import LEASE_SECONDS
from livehist.master.queries.records import (
    ARCHIVE_PREFIX,
    DEFINITION_PREFIX,
    STATE_PREFIX,
    ArchiveVolume,
    QueryDefinition,
    QueryState,
)
from livehist.model.codec import decode
from livehist.model.queries import FailureKind, Status
from livehist.model.subchunks import select_descendants
from livehist.model.view import View
from tests.simulation.analysis import (
    compute_checksum,
    compute_weight,
    decode_partial,
    decode_partials,
    find_logged_batch,
)
from tests.simulation.derived_checks import DerivedChecker, reports_lost_files
from tests.simulation.divisions import get_chunk, get_defect, get_plan_index, list_all_chunks
from tests.simulation.kernel import Violation
from tests.simulation.memory import EXECUTOR_LIMITS
from tests.simulation.missing_data import check_full_disk, check_missing_chunks, check_partition, is_unstartable
from tests.simulation.scenario import DERIVED_SEEDS
from tests.simulation.tracing import format_value

MAX_LAG_SECONDS = 10.0
ACTION_BY_STATUS = {Status.STOPPED: "stop", Status.CANCELLED: "cancel"}


class Commit(NamedTuple):
    time: float
    state: QueryState


class QueryHistory:
    """The truth about one query. `commits` is indexed by sequence number; `saved_times` by chunk index."""

    def __init__(self, query):
        self.query = query
        self.commits = []
        self.logged_chunks = BitMap()
        self.saved_times = {}
        self.archived_blobs = []
        self.shown_sequence = -1
        self.actions = set()  # Requested, and not yet answered.
        self.started_at = None  # Of the current attempt.
        self.crash_counts = Counter()  # By (job ID, chunk index).
        self.chunk_start_count = 0
        self.read_failure_times = defaultdict(list)  # By (job ID, chunk index, replica).
        self.failed_store_runs = defaultdict(list)  # By worker: their starts and ends, since its last outputs.
        self.is_expired = False
        self.volume_key = None  # While the query is archived.

    @property
    def has_ended(self):
        return bool(self.commits) and self.commits[-1].state.info.status.is_final


def compute_lease_window(max_clock_drift):
    """Return how long after its commit a chunk may still start, in true seconds.

    A site's lease runs from a report that it sent before the leader last found the chunk unsaved. The site passes
    the rest of it to a worker, whose clock may be slower. A deposed leader's leases run from its last renewal.
    """
    return LEASE_SECONDS / (1 - max_clock_drift)


class Checker:
    def __init__(self, world):
        self.histories = {query.id: QueryHistory(query) for query in world.scenario.queries.values()}
        self.progressed_at = 0.0  # The time of the last commit or chunk failure.
        self.derived = DerivedChecker(world) if world.scenario.seed in DERIVED_SEEDS else None
        self._world = world
        self._lease_window = compute_lease_window(world.scenario.max_clock_drift)
        self._blob_contents = {}
        self._blobs_by_key = {}
        self._uncompacted_keys = set()  # Of volumes that a query has left. Only these may be rewritten.
        self._rewritten_keys = set()

    def list_referenced_blobs(self):
        return {name for names in self._blobs_by_key.values() for name in names}

    def record_action(self, query_id, action):
        self.histories[query_id].actions.add(action)

    def record_answer(self, query_id, action):
        """From now on, no delayed copy of the request may take effect."""
        self.histories[query_id].actions.remove(action)

    def record_failure(self, job, failure):
        history, self.progressed_at = self.histories[job.query_id], self._world.kernel.now
        self._world.trace(f"FAILURE of {job.id}: {format_value(failure)}")
        if failure.kind is FailureKind.READ:
            history.read_failure_times[job.id, failure.chunk_index, failure.replica].append(self._world.kernel.now)
        elif failure.kind is FailureKind.CRASH:
            history.crash_counts[job.id, failure.chunk_index] += 1

    def record_sync(self, host, name, content):
        self._world.trace(f"{host} FSYNC {name}")
        if self._blob_contents.setdefault(name, content) != content:
            raise Violation("invariant", f"{host} wrote different content under the existing name {name}")
        if host.role == "submaster" and (batch := find_logged_batch(host.disk.blobs, name)):
            history = self.histories[name[:16]]
            _check_outputs(history.query, batch.coverage, batch.outputs.to_user(), f"batch {name}")
            _check_splits(history.query, batch, f"batch {name}")
            history.logged_chunks |= batch.coverage

    def record_write(self, key, value):
        """Check a write of a transaction at the instant at which it takes effect."""
        if value is None:
            self._blobs_by_key.pop(key, None)
            for history in self.histories.values():
                if key == (history.volume_key or STATE_PREFIX + history.query.id):
                    self._record_expiry(history)
        elif key.startswith(ARCHIVE_PREFIX):
            self._record_volume(key, decode(value, ArchiveVolume))
        elif key.startswith(DATASET_PREFIX):
            entry = msgspec.msgpack.decode(value)
            self._reference_blobs(key, [entry["info"]["manifest_blob"], entry["patterns_blob"]])
            if origin := entry["info"].get("origin"):
                manifest = self._blob_contents[entry["info"]["manifest_blob"]]
                self.derived.record_dataset(self.histories[origin["query_id"]].query, manifest)
        elif key.startswith(DEFINITION_PREFIX):
            definition = decode(value, QueryDefinition)
            manifests = [dataset.manifest_blob for dataset in definition.datasets]
            self._reference_blobs(key, [*manifests, *definition.blobs_by_digest.values()])
        elif key.startswith(STATE_PREFIX):
            state = decode(value, QueryState)
            self._world.trace(f"COMMIT {format_value(state.info)} {format_value(state.coverage)} {state.blobs}")
            self._reference_blobs(key, state.blobs)
            history = self.histories[state.info.id]
            if history.volume_key:
                self._record_restoration(history, state)
            elif (
                history.has_ended and history.commits[-1].state.inline_total and state.blobs and not state.inline_total
            ):
                self._record_moved_total(history, state)
            else:
                self._record_commit(history, state)

    def check_transaction_end(self):
        if keys := sorted(self._rewritten_keys.intersection(self._blobs_by_key)):
            raise Violation("P2", f"the volumes {keys} remain beside their rewritten copies")

    def check_deletion(self, host, names):
        self._world.trace(f"{host} DELETE {names}")
        if referenced := sorted(self.list_referenced_blobs().intersection(names)):
            raise Violation("P2", f"{host} deleted {referenced}, which committed metadata references")

    def check_chunk_start(self, host, job, chunk):
        self._world.trace(f"{host} RUN {job.id} chunk {chunk.index}")
        history = self.histories[job.query_id]
        history.chunk_start_count += 1
        saved_times = (history.saved_times[index] for index in _select_overlapping(history, chunk.index))
        age = self._world.kernel.now - min(saved_times, default=math.inf)
        self._world.counts["saved chunk started within the lease window"] += age > 0
        if age > self._lease_window:
            raise Violation("P2", f"{host} started chunk {chunk.index} of {job.id} {age:.3f} s after it was saved")

    def check_info(self, info):
        """Check that what a client was told is a commit, and return that commit's state."""
        commits = self.histories[info.id].commits
        if info.sequence >= len(commits):
            raise Violation("P2", f"sequence {info.sequence} of {info.id} was shown before its commit")
        state = commits[info.sequence].state
        if (info.status, info.event_count) != (state.info.status, state.info.event_count):
            raise Violation("P2", f"a client saw {info}, but the commit has {state.info}")
        return state

    def check_view(self, header, payload, min_sequence):
        """`min_sequence` is the newest view that any client had received when this one was requested."""
        info, partial = header.info, decode_partial(payload)
        history, state, subject = self.histories[info.id], self.check_info(info), f"view {info.sequence} of {info.id}"
        if partial.coverage != state.coverage:
            raise Violation("P2", f"{subject} covers {partial.coverage}, but its commit covers {state.coverage}")
        if info.sequence < min_sequence:
            raise Violation("P3", f"{subject} was served after view {min_sequence}")
        history.shown_sequence = max(history.shown_sequence, info.sequence)
        view = View(
            info, history.query.plan, partial.coverage, header.missing_chunks_by_reason, partial.outputs.to_user
        )
        _check_outputs(history.query, partial.coverage, view.outputs, subject)
        _check_splits(history.query, partial, subject)
        event_count = sum(item.stop - item.start for item in view.coverage)
        if not event_count == view.event_count == sum(info.event_count_by_site.values()):
            raise Violation("P1", f"{subject} lists {event_count} events, but its counts differ: {info}")
        if view.status in (Status.COMPLETE, Status.INCOMPLETE):
            check_partition(self._world.scenario, history.query, view)

    def check_lag(self, query_id, sequence, attached_at):
        """Check the lag of commit `sequence`, which a client that has watched since `attached_at` sees only now."""
        disturbed_until = max(host.disturbed_until for host in self._world.hosts.values())
        committed_at = self.histories[query_id].commits[sequence].time
        lag = self._world.kernel.now - max(committed_at, attached_at, min(disturbed_until, self._world.faults_end_at))
        if lag > MAX_LAG_SECONDS:
            raise Violation("P3", f"commit {sequence} of {query_id} was not shown during {lag:.1f} s without faults")

    def _reference_blobs(self, key, names):
        masters = self._world.list_hosts("master")
        for name in names:
            holders = [host for host in masters if name in host.disk.synced_names]
            if 2 * len(holders) <= len(masters):
                raise Violation("P2", f"{key} references blob {name}, which is fsynced only on {holders}")
        self._blobs_by_key[key] = names

    def _record_commit(self, history, state):
        now, subject = self._world.kernel.now, f"commit {state.info.sequence} of {state.info.id}"
        previous = history.commits[-1].state if history.commits else None
        previous_coverage = previous.coverage if previous else BitMap()
        if state.info.sequence != len(history.commits) or not previous_coverage.issubset(state.coverage):
            raise Violation("P3", f"{subject} does not extend commit {len(history.commits) - 1}")
        if unlogged := state.coverage - history.logged_chunks:
            raise Violation("P2", f"{subject} saves chunks {format_value(unlogged)}, which no sub-master has fsynced")
        if state.info.usage.chunk_count > history.chunk_start_count:
            raise Violation("invariant", f"{subject} counts more chunks than were run, so a notice was applied twice")
        self._world.counts["total stored in its state record"] += bool(state.inline_total)
        partials = decode_partials([*filter(None, [state.inline_total]), *map(self._blob_contents.get, state.blobs)])
        if sorted(index for partial in partials for index in partial.coverage) != list(state.coverage):
            raise Violation("P1", f"the blobs of {subject} do not partition its coverage")
        ranges = sorted(history.query.plan.list_ranges(state.coverage))
        if any(left[:2] == right[:2] and left[3] > right[2] for left, right in itertools.pairwise(ranges)):
            raise Violation("P1", f"{subject} covers events twice: {ranges}")
        for partial in partials[-1:]:
            _check_outputs(history.query, partial.coverage, partial.outputs.to_user(), f"the blob of {subject}")
        if self.derived is not None:
            self.derived.record_commit(history.query, state, partials, subject)
        if previous is None or previous.info.status is not Status.RUNNING:
            history.started_at = now
            if state.coverage != previous_coverage:
                raise Violation("P2", f"{subject} adds coverage to a query that is not running")
        self._check_status(history, previous and previous.info.status, state, subject)
        history.saved_times.update(dict.fromkeys(state.coverage - previous_coverage, now))
        history.commits.append(Commit(now, state))
        if previous is None or (state.info.status, state.coverage) != (previous.info.status, previous_coverage):
            self.progressed_at = now

    def _check_status(self, history, previous_status, state, subject):
        status, query = state.info.status, history.query
        self._world.counts[f"status {status}"] += 1
        if previous_status and previous_status.is_final:
            self._world.counts[f"resumed after {previous_status}"] += 1
            is_resumable = previous_status not in (Status.COMPLETE, Status.CANCELLED)
            if "resume" not in history.actions or not is_resumable or status.is_final:
                raise Violation("P3", f"{subject} changes the final status {previous_status} to {status}")
        if status in ACTION_BY_STATUS and ACTION_BY_STATUS[status] not in history.actions:
            raise Violation("P4", f"{subject} has the status {status}, which no client requested")
        if status is Status.FAILED and state.info.error.startswith("cannot publish"):
            timeout = query.options.unavailable_timeout / (1 + self._world.scenario.max_clock_drift)
            check_full_disk(self._world, subject, history.started_at, timeout)
        elif reports_lost_files(state.info):
            self.derived.check_lost_files(history, state, subject)
        elif status is Status.FAILED and not {"exception", "schema"}.intersection(query.defects.values()):
            self._world.counts["query failed because no worker could start it"] += 1
            if not is_unstartable(self._world, history, state):
                raise Violation("P4", f"{subject} fails a correct analysis: {state.info.error}")
        # A query with derived files completes in a commit of its own, after it has published them.
        may_be_unpublished = self.derived is not None and status not in (Status.COMPLETE, Status.INCOMPLETE)
        is_covered = state.coverage == list_all_chunks(query, state.coverage)
        if (status is Status.COMPLETE) != is_covered and query.plan.chunks and not may_be_unpublished:
            raise Violation("P4", f"{subject} has the status {status} with coverage {format_value(state.coverage)}")
        if status is Status.INCOMPLETE:
            check_missing_chunks(self._world, history, state)

    def _record_volume(self, key, volume):
        names = [volume.records_blob, volume.names_blob]
        if key in self._blobs_by_key:
            self._uncompacted_keys.add(key)
        for query_id, history in self.histories.items():
            if query_id in volume.query_ids.split():
                if not history.has_ended or history.volume_key not in (None, key, *self._uncompacted_keys):
                    raise Violation("P2", f"query {query_id} was archived twice or before its end")
                if history.volume_key not in (None, key):
                    self._world.counts["archived query compacted"] += 1
                    self._rewritten_keys.add(history.volume_key)
                if history.volume_key is None:
                    entry_keys = (DEFINITION_PREFIX + query_id, STATE_PREFIX + query_id)
                    history.archived_blobs = [name for item in entry_keys for name in self._blobs_by_key[item]]
                history.volume_key = key
                names += history.archived_blobs
            elif history.volume_key == key:
                raise Violation("P2", f"query {query_id} left the archive without being restored")
        if key not in self._blobs_by_key:
            self._reference_blobs(key, [volume.records_blob, volume.names_blob])
            self._blobs_by_key[key] = names

    def _record_moved_total(self, history, state):
        time, previous = history.commits[-1]
        is_unchanged = (
            msgspec.structs.replace(state, inline_total=previous.inline_total, blobs=state.blobs[1:]) == previous
        )
        if not is_unchanged or self._blob_contents[state.blobs[0]] != previous.inline_total:
            raise Violation("P3", f"query {state.info.id} changed when its total moved from its record to a blob")
        self._world.counts["total moved to a blob"] += 1
        history.commits[-1] = Commit(time, state)

    def _record_restoration(self, history, state):
        if state != history.commits[-1].state:
            raise Violation("P3", f"query {state.info.id} was restored with another state than its last")
        self._world.counts["archived query restored"] += 1
        history.volume_key = None

    def _record_expiry(self, history):
        if not (self._world.scenario.expires_queries and history.has_ended):
            raise Violation("P2", f"query {history.query.id} was deleted before its retention time")
        self._world.counts["query expired"] += 1
        history.is_expired = True
        if self.derived is not None:
            self.derived.forget_query(history.query.id)


def _select_overlapping(history, index):
    """Return the saved chunks that share events with the chunk `index`."""
    saved = BitMap(item for item in history.saved_times if get_plan_index(item) == get_plan_index(index))
    ancestors = [item for item in saved if select_descendants(BitMap([index]), BitMap([item]))]
    return [*ancestors, *select_descendants(saved, BitMap([index]))]


def _check_splits(query, partial, subject):
    if not query.memory_per_entry and not partial.splits:
        return
    listed = {(index, entry) for index, entries in partial.splits.items() for entry in entries}
    if listed != (executed := partial.outputs.to_user().get("splits", set())):
        raise Violation("P4", f"{subject} lists the splits {sorted(listed)}, but was computed with {sorted(executed)}")
    for index, entries in partial.splits.items():
        chunk = get_chunk(query, index)
        max_length = min(EXECUTOR_LIMITS) // query.memory_per_entry[get_plan_index(index)]
        if not set(entries) <= _list_forced_splits(chunk.start, chunk.stop, max_length):
            raise Violation("invariant", f"{subject} splits chunk {index} at {entries}, although larger parts fit")


def _list_forced_splits(start, stop, max_length):
    if stop - start <= max_length:
        return set()
    middle = (start + stop) // 2
    return {middle} | _list_forced_splits(start, middle, max_length) | _list_forced_splits(middle, stop, max_length)


def _check_outputs(query, coverage, outputs, subject):
    ranges = query.plan.list_ranges(coverage)
    expected = {
        "checksum": sum(compute_checksum(query.id, name, start, stop) for _, name, start, stop in ranges),
        "weight": math.fsum(compute_weight(get_chunk(query, index)) for index in coverage),
        query.fixed_bytes: query.bytes_per_chunk * len(coverage),
    }
    if len(coverage) == 1 and get_defect(query, coverage.min()) == "schema":
        expected["weight"] = [0]
    if query.memory_per_entry:
        outputs = {key: value for key, value in outputs.items() if key != "splits"}
    if outputs != (expected if coverage else {}):
        raise Violation("P1", f"{subject} has {outputs}, but chunks {format_value(coverage)} give {expected}")
