"""Runs a workload through the public client API, and records every request and response."""

import contextlib
import functools
import itertools
import random
import tempfile
import threading
import time
import traceback

import livehist
from livehist.errors import ReadError
from tests.history.analyses import process_friend_signature
from tests.history.evidence import summarize_info, summarize_skim, summarize_view
from tests.history.publisher import run_publisher
from tests.history.records import FORMAT_VERSION, HistoryWriter, encode_ranges, iter_records
from tests.history.workloads import CONTROL_CYCLE, REPLICA_COUNT_BY_DIRECTORY, Dataset, User

ATTACH_INTERVAL_SECONDS = 0.5
ATTACHMENTS_PER_CONNECTION = 10
MAX_CONTROL_DELAY_SECONDS = 4.0
MAX_RESUME_COUNT = 3
REGISTRATION_INTERVAL_SECONDS = 2.0
REREAD_INTERVAL_SECONDS = 5.0
METADATA_BYTES = 50_000  # Of each query, so that about 40 queries fill an archive volume.
DRAIN_TIMEOUT_SECONDS = 180.0
MAX_LISTED_QUERIES = 100_000
AUDIT_THREAD_COUNT = 8
AUDIT_TIMEOUT_SECONDS = 600.0


def _start_thread(writer, function, *arguments):
    def run_function():
        try:
            function(*arguments)
        except Exception:
            writer.write_record({"type": "exception", "traceback": traceback.format_exc()})

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def record_view(writer, fetch_view, **fields):
    """Record the view that `fetch_view()` returns. The time to summarize it is not part of the request."""
    with writer.record_interval("view", **fields) as record:
        view = fetch_view()
        record["end"] = time.time()
        record |= summarize_view(view)
    return view


def _record_skim(writer, query, view, source):
    """Download the skim, which has the name of its query. Both copies of a file may be unreachable for a while."""
    is_complete = view.status == "complete"
    download = query.client.download_dataset if is_complete else query.download_files
    name = f"{view.info.user}/{view.info.name}" if is_complete and source == "audit" else view.info.name
    fields = summarize_info(view.info) | {"coverage": encode_ranges(view.coverage), "source": source}
    with tempfile.TemporaryDirectory() as directory:
        while True:
            with contextlib.suppress(ReadError), writer.record_interval("download", **fields) as record:
                record |= summarize_skim(download(name, directory))
                return
            time.sleep(ATTACH_INTERVAL_SECONDS)


class Recorder:
    """`connect(token=...)` returns a new client; without a token, the administrator's.

    `name` prefixes the names of users and queries, so that several recorders can share a cluster.
    """

    def __init__(self, connect, workload, writer, name, seed, metadata_bytes=METADATA_BYTES):
        self._connect = connect
        self._workload = workload
        self._writer = writer
        self._name = name
        self._seed = seed
        self._metadata_bytes = metadata_bytes
        self._finished_queries = []  # (query ID, token)
        self._stop_requested = threading.Event()
        self._threads = []

    def register_datasets(self):
        """Every node must be up."""
        with self._connect() as admin:
            self._record_setup(admin)
            for dataset in sorted({dataset for user in self._workload.users for dataset in user.datasets}):
                self._register_dataset(admin, dataset)
                self._record_placement(admin, dataset)

    def start_load(self, changes_catalog=True):
        with self._connect() as admin:
            tokens = [admin.create_token(f"{self._name}-{user.name}") for user in self._workload.users]
        for user, token in zip(self._workload.users, tokens, strict=True):
            run_user = self._run_user if user.arrival_seconds is None else self._run_arrivals
            self._threads.append(_start_thread(self._writer, run_user, user, token))
        if changes_catalog and (dataset := self._workload.published_dataset):
            arguments = (self._connect, self._writer, self._name, dataset, self._workload.chunk_size)
            self._threads.append(_start_thread(self._writer, run_publisher, *arguments, self._stop_requested))
        if changes_catalog:
            self._threads.append(_start_thread(self._writer, self._run_registrations, tokens[0]))
        self._threads.append(_start_thread(self._writer, self._reread_finished_queries))

    def finish_load(self, timeout=DRAIN_TIMEOUT_SECONDS):
        """Submit no more queries, and wait up to `timeout` seconds for the running ones."""
        self._stop_requested.set()
        deadline = time.monotonic() + timeout
        for thread in self._threads:
            thread.join(max(0.0, deadline - time.monotonic()))

    def _record_setup(self, admin):
        with self._writer.record_interval("setup", format_version=FORMAT_VERSION) as record:
            record |= {key: getattr(self._workload, key) for key in ("file_count", "events_per_file", "chunk_size")}
            sites = admin.get_cluster_status().sites
            record["site_by_worker"] = {worker: site.name for site in sites for worker in site.slots_by_worker}

    def _record_placement(self, admin, dataset):
        with self._writer.record_interval("placement", dataset=dataset) as record:
            record["expected_replica_count"] = REPLICA_COUNT_BY_DIRECTORY[dataset.directory]
            record["roots_by_file"] = {file.name: file.replicas for file in admin.list_files(dataset.name)}

    def _register_dataset(self, client, dataset):
        with self._writer.record_interval("register", dataset=dataset) as record:
            info = client.register_dataset(dataset.name, dataset.list_file_names())
            record["counts"] = [info.file_count, info.event_count]

    def _run_registrations(self, token):
        rng = random.Random(f"{self._seed} registrations")
        with self._connect(token=token) as client:
            for index in itertools.count():
                first_file = rng.randrange(self._workload.file_count - 1)
                dataset = Dataset(f"{self._name}-{index}", "replicated", first_file, first_file + 2)
                with contextlib.suppress(livehist.LivehistError):  # The checker decides whether a fault explains it.
                    self._register_dataset(client, dataset)
                if self._stop_requested.wait(REGISTRATION_INTERVAL_SECONDS):
                    return

    def _reread_finished_queries(self):
        """Reading an archived query moves it back to the metadata store."""
        rng = random.Random(f"{self._seed} rereads")
        while not self._stop_requested.wait(REREAD_INTERVAL_SECONDS):
            if self._finished_queries:
                query_id, token = rng.choice(self._finished_queries)
                with self._open_client(token) as client:
                    self._attach_query(client, query_id)

    def _run_user(self, user, token):
        rng = random.Random(f"{self._seed} {user.name}")
        with self._connect(token=token) as client:
            for index in itertools.count():
                self._run_query(client, token, user, index, rng.uniform(0, MAX_CONTROL_DELAY_SECONDS))
                if not user.is_repeating or self._stop_requested.wait(rng.uniform(0, 2 * user.idle_seconds)):
                    return

    def _run_arrivals(self, user, token):
        rng = random.Random(f"{self._seed} {user.name}")
        threads = []
        with self._connect(token=token) as client:
            for index in itertools.count():
                control_delay = rng.uniform(0, MAX_CONTROL_DELAY_SECONDS)
                threads.append(_start_thread(self._writer, self._run_query, client, token, user, index, control_delay))
                if self._stop_requested.wait(rng.expovariate(1 / user.arrival_seconds)):
                    break
            for thread in threads:
                thread.join()

    def _run_query(self, client, token, user, index, control_delay):
        name = f"{self._name}-{user.name}-{index}"
        query = self._submit_query(client, user, name)
        status = self._follow_query(query, token, user, CONTROL_CYCLE[index % len(CONTROL_CYCLE)], control_delay)
        self._finished_queries.append((query.id, token))
        if not user.is_repeating:
            self._writer.write_record({"type": "timeline", "query_id": query.id, "events": query.get_timeline()})
        if user.writes_friend and status == "complete":
            reader = User(user.name, user.datasets, {"friend_signature": process_friend_signature})
            self._follow_query(self._submit_query(client, reader, f"{name}-reader", [name]), token, reader, (), 0.0)

    def _submit_query(self, client, user, name, friends=()):
        analysis = user.build_analysis(derived_name=name, submitted_at=time.time())
        options = {"chunk_size": self._workload.chunk_size, "unavailable_timeout": user.unavailable_timeout}
        if not user.has_chunk_size:
            del options["chunk_size"]
        options |= {"friends": friends, "sample": user.sample}
        fields = {"name": name, "datasets": user.datasets, "keys": list(analysis.functions_by_key), **options}
        fields["exceeds_memory"] = analysis.bytes_per_event > 0
        fields["may_divide"] = not user.has_chunk_size
        padding = random.Random(name).randbytes(self._metadata_bytes // (2 * len(user.datasets))).hex()
        metadata_by_dataset = {dataset.name: {"padding": padding} for dataset in user.datasets}
        with self._writer.record_interval("submit", **fields) as record:
            query = client.submit(analysis, metadata_by_dataset, name=name, **options)
            record["query_id"] = query.id
        return query

    def _follow_query(self, query, token, user, actions, control_delay):
        """Watch `query` to its end while other clients attach to it, and return its last status.

        An incomplete query is resumed, unless the recording has a deadline and its load has ended.
        """
        for resume_count in itertools.count():
            thread = _start_thread(self._writer, self._attach_repeatedly, query.id, token, actions[:1], control_delay)
            status = self._watch_query(query)
            thread.join()
            self._record_result(query)
            if (
                user.writes_skim
                and status != "cancelled"
                and "skim" in (view := query.get_view(outputs="skim")).outputs
            ):
                _record_skim(self._writer, query, view, "user")
            is_resumable = status == "incomplete" or (status == "stopped" and "resume" in actions)
            is_late = self._workload.has_deadline and self._stop_requested.is_set()
            if not is_resumable or resume_count == MAX_RESUME_COUNT or is_late:
                return status
            self._control_query(query, "resume")
            actions = ()

    def _watch_query(self, query):
        """`iter_views` would skip the commits without events, whose lag is checked too."""
        fields = {"query_id": query.id, "source": "watch", "watch_start": time.time()}
        sequence = -1
        while True:
            fetch_view = functools.partial(query.wait_for_view, sequence)
            view = record_view(self._writer, fetch_view, previous_sequence=sequence, **fields)
            if view.status.is_final:
                return view.status
            sequence = view.sequence

    def _record_result(self, query):
        with self._writer.record_interval("result", query_id=query.id, raised=None) as record:
            try:
                record |= summarize_view(query.result())
            except livehist.IncompleteResultError as error:
                record |= summarize_view(error.view) | {"raised": type(error).__name__}
            except livehist.QueryCancelledError as error:
                record |= summarize_info(query.get_info()) | {"raised": type(error).__name__}

    def _attach_repeatedly(self, query_id, token, actions, control_delay):
        """Use a new handle for every view, since a handle hides views older than those that it has seen."""
        control_time, pending_actions = time.monotonic() + control_delay, list(actions)
        while True:
            with self._open_client(token) as client:
                for _ in range(ATTACHMENTS_PER_CONNECTION):
                    if pending_actions and time.monotonic() >= control_time:
                        self._control_query(client.get_query(query_id), pending_actions.pop())
                    if self._attach_query(client, query_id).status.is_final:
                        return
                    time.sleep(ATTACH_INTERVAL_SECONDS)

    def _open_client(self, token):
        while True:
            with contextlib.suppress(ConnectionError), self._writer.record_interval("connect"):
                return self._connect(token=token)

    def _attach_query(self, client, query_id):
        fields = {"query_id": query_id, "source": "attach", "keys": ["signature"]}
        return record_view(self._writer, lambda: client.get_query(query_id).get_view(outputs=fields["keys"]), **fields)

    def _control_query(self, query, action):
        with self._writer.record_interval("control", query_id=query.id, action=action) as record:
            record |= summarize_info(getattr(query, action)())


def _audit_query(admin, writer, query_id):
    with contextlib.suppress(livehist.LivehistError):  # The checker reports what is absent.
        query = admin.get_query(query_id)
        view = record_view(writer, query.get_view, query_id=query_id, source="audit")
        if "skim" in view.outputs and view.status != "cancelled":
            _record_skim(writer, query, view, "audit")


def _audit_cluster(connect, writer, query_ids):
    with contextlib.suppress(livehist.LivehistError), connect() as admin:
        with writer.record_interval("audit") as record:
            datasets = admin.list_datasets()
            record["counts_by_dataset"] = {info.name: [info.file_count, info.event_count] for info in datasets}
            record["name_by_query_id"] = {info.id: info.name for info in admin.list_queries(MAX_LISTED_QUERIES)}
        pending_ids = iter([query_id for query_id in query_ids if query_id in record["name_by_query_id"]])

        def audit_pending_queries():
            for query_id in pending_ids:
                _audit_query(admin, writer, query_id)

        for thread in [_start_thread(writer, audit_pending_queries) for _ in range(AUDIT_THREAD_COUNT)]:
            thread.join()


def record_audit(connect, history_directory, timeout=AUDIT_TIMEOUT_SECONDS):
    """Record the cluster's data sets and queries, and the latest view and skim of each query in `history_directory`."""
    submissions = [item for item in iter_records([history_directory]) if item.get("type") == "submit"]
    query_ids = [item.get("query_id") for item in sorted(submissions, key=lambda item: item["start"])]
    with contextlib.closing(HistoryWriter(history_directory / f"audit-{time.time_ns()}.jsonl")) as writer:
        _start_thread(writer, _audit_cluster, connect, writer, query_ids).join(timeout)
