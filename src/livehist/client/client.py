"""The connection of one user to a cluster."""

import contextlib
import difflib
import functools
import hashlib
import os
import secrets
import time
import warnings
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from types import ModuleType
from typing import Any, Self

import msgspec
import numpy as np
from msgspec.structs import replace

from livehist.catalog.file_lists import (
    DatasetSpec,
    add_local_path,
    check_file_lists,
    check_metadata,
    parse_dataset,
    parse_fileset,
)
from livehist.catalog.friends import add_friend_patterns
from livehist.catalog.manifests import MAX_REPORTED_PROBLEMS, truncate_problems
from livehist.catalog.selections import UNSELECTED_KEY, parse_entries, parse_friend_names
from livehist.client.connection import PROBE_INTERVAL
from livehist.client.credentials import ForwardingConnection
from livehist.client.downloads import download_files
from livehist.client.plans import PlanCache
from livehist.client.query import Query, check_string
from livehist.client.query_inputs import DatasetNames, ResolvedFiles, parse_inputs
from livehist.client.settings import ClientSettings, resolve_settings
from livehist.client.submissions import build_submission, select_inline_artifacts, send_submission
from livehist.environment.requirements import RequirementsArgument
from livehist.errors import InvalidRequestError, LivehistError, NotFoundError, UnavailableError
from livehist.model import client_messages as messages
from livehist.model.catalog_messages import AwaitScan, ScanProgress
from livehist.model.chunks import PLAN_VERSION, SPLIT_VERSION
from livehist.model.codec import Buffer, decode, encode
from livehist.model.derived_messages import ShareDataset
from livehist.model.derived_values import SelectedEntries
from livehist.model.files import DatasetInfo, FilePattern, FileRecord, Origin
from livehist.model.html import format_properties, format_table
from livehist.model.message import Done, Message
from livehist.model.metadata import decode_metadata
from livehist.model.plan_rows import FIXED_CHUNKS_PLAN_VERSION
from livehist.model.plans import PlanKey
from livehist.model.queries import QueryInfo, QueryOptions
from livehist.model.time_breakdown import GetWorkerUsage, MachineUsage, WorkerUsageReply
from livehist.model.view import EventRange, iter_event_ranges
from livehist.outputs.kernels.object_code import defer_compilation
from livehist.transport.interface import Response

DEFAULT_RECONNECT_TIMEOUT = 300.0
MAX_SCAN_ATTEMPTS = 10
MAX_CONCURRENT_SCANS = 8
DISPLAY_TIMEOUT = 2.0

ReportProgress = Callable[[int, int], None]


def _warn_if_unreadable(query_count: int, action: str) -> None:
    if query_count:
        message = f"up to {query_count} archived queries were not {action}, because no master can read their records"
        warnings.warn(message, RuntimeWarning, stacklevel=3)


def _encode_patterns(patterns: Iterable[FilePattern]) -> bytes:
    return encode(list(map(add_local_path, patterns)))


def _build_options(options: Mapping[str, Any]) -> QueryOptions:
    versions = {"plan_version": PLAN_VERSION, "split_version": 0 if "chunk_size" in options else SPLIT_VERSION}
    names = [name for name in QueryOptions.__struct_fields__ if name not in (*versions, "has_dataset_totals")]
    for name in options:
        if name not in names:
            suggestions = difflib.get_close_matches(name, names) or names
            raise InvalidRequestError(f"unknown query option {name!r}; expected one of: {', '.join(suggestions)}")
    values = {name: value.item() if isinstance(value, np.generic) else value for name, value in options.items()}
    try:
        return msgspec.convert(values | versions, QueryOptions, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid query option: {error}") from None


def _list_dataset_infos(response: Response) -> list[DatasetInfo]:
    infos = response.get_message(messages.Datasets).datasets
    return [replace(info, metadata=decode_metadata(info.metadata)) for info in infos]


def _get_manifest_blob(response: Response) -> str:
    return response.get_message(messages.Datasets).datasets[0].manifest_blob


def _attach_artifact(attached: dict[str, bytes], value: Any) -> str:
    digest = hashlib.sha256(content := encode(value)).hexdigest()
    attached[digest] = content
    return digest


def _get_origin(info: DatasetInfo) -> Origin:
    if info.origin is None:
        raise InvalidRequestError(f"data set {info.name!r} was registered, not written by a query")
    return info.origin


class Client:
    """Thread-safe. Every call follows a change of leader, and waits up to `reconnect_timeout` seconds for one."""

    def __init__(self, settings: ClientSettings, reconnect_timeout: float = DEFAULT_RECONNECT_TIMEOUT) -> None:
        self.url = settings.url
        self.has_temporary_cluster = False  # The cluster and its queries end with this process.
        self._close_callbacks = contextlib.ExitStack()
        self._connection = ForwardingConnection(settings, reconnect_timeout)
        self._plans = PlanCache(self._connection)
        try:
            self._connection.open()
        except BaseException:
            self.close()
            raise
        defer_compilation()

    def register_dataset(
        self,
        name: str,
        patterns: Any,
        tree: str = "Events",
        *,
        metadata: Mapping[str, Any] | None = None,
        allow_duplicates: bool = False,
        friends: Mapping[str, Any] | None = None,
        wait_for_hashes: bool = True,
        report_progress: ReportProgress | None = None,
    ) -> DatasetInfo:
        """Scan the storage roots and store the matching files as data set `name`, replacing any of that name.

        `patterns` is a glob, path or URL; a list of them; {path: tree}; the path of a text file list; or a coffea
        fileset or the path of its JSON file. `report_progress` receives (replicas scanned, total replicas).
        `friends` is {name: patterns} of files that have further branches for the same events.
        Without `wait_for_hashes`, large files are hashed in the background, and queries read them unchecked until then.
        """
        specification = add_friend_patterns(parse_dataset(name, patterns, tree), friends or {}, tree)
        metadata = check_metadata(name, specification.metadata) | check_metadata(name, metadata)
        request = messages.RegisterDataset(name, metadata, bool(allow_duplicates), bool(wait_for_hashes))
        request.file_lists = list(specification.file_lists)
        response = self._run_scan(request, [_encode_patterns(specification.patterns)], report_progress)
        return _list_dataset_infos(response)[0]

    def refresh_dataset(
        self,
        name: str,
        *,
        allow_missing: bool = False,
        ignore_file_lists: bool = False,
        wait_for_hashes: bool = True,
        report_progress: ReportProgress | None = None,
    ) -> DatasetInfo:
        """Register `name` again with its original patterns, to take in added, changed and removed files.

        Without `ignore_file_lists`, fail if a file list or JSON fileset has been edited since the registration.
        Without `allow_missing`, fail if all files of a directory have disappeared, as on an unmounted file system.
        """
        build_request = functools.partial(messages.RefreshDataset, name, bool(allow_missing), bool(wait_for_hashes))
        response = self._run_scan(build_request(requests_file_lists=not ignore_file_lists), [], report_progress)
        if isinstance(response.message, messages.FileLists):
            check_file_lists(name, response.message.versions)
            response = self._run_scan(build_request(), [], report_progress)
        return _list_dataset_infos(response)[0]

    def verify_dataset(self, name: str, *, report_progress: ReportProgress | None = None) -> list[str]:
        """Return a message for each replica that is unreachable, unreadable or changed since registration."""
        response = self._run_scan(messages.VerifyDataset(name), [], report_progress)
        return response.get_message(messages.Verification).problems

    def delete_dataset(self, name: str) -> None:
        """Remove `name` from the catalog. Queries that were submitted with it are not affected.

        Registered files are kept. Files that a query wrote are deleted once no other query can read them.
        """
        self._connection.call(messages.DeleteDataset(check_string("name", name)))

    def share_dataset(self, name: str, user: str) -> None:
        """Let `user` read the derived data set `name`, and its replacements, under the name "OWNER/NAME"."""
        self._connection.call(ShareDataset(check_string("name", name), check_string("user", user), may_read=True))

    def unshare_dataset(self, name: str, user: str) -> None:
        """Withdraw the access that `share_dataset` gave to `user`. Queries that were submitted keep their input."""
        self._connection.call(ShareDataset(check_string("name", name), check_string("user", user), may_read=False))

    def check_files(self, patterns: Any, tree: str = "Events") -> messages.CheckedFiles:
        """Scan without registering. Return the readable files as `patterns`, and a message per other in `problems`."""
        payload = _encode_patterns(parse_dataset("patterns", patterns, tree).patterns)
        return self._run_scan(messages.CheckFiles(), [payload], None).get_message(messages.CheckedFiles)

    def scan_fileset(self, fileset: Any) -> dict[str, list[FileRecord]]:
        """Like `list_files`, for each data set of a coffea fileset. This registers nothing."""
        return {name: list(item.files) for name, item in self.resolve_datasets(parse_fileset(fileset)).items()}

    def resolve_datasets(
        self,
        datasets: Mapping[str, DatasetSpec],
        skips_unreadable: bool = False,
        max_events: int | None = None,
        while_waiting: Callable[[], object] = int,
    ) -> dict[str, ResolvedFiles]:
        """Scan for `coffea.Runner`, which needs the files before it submits. Call `while_waiting` meanwhile."""
        resolved = {}
        for name, response in self._scan_datasets(datasets, skips_unreadable, max_events, while_waiting).items():
            files = list(self._plans.get_manifest(blob := _get_manifest_blob(response)))
            resolution = decode(response.payload, messages.Resolution)
            resolved[name] = ResolvedFiles(blob, files, resolution, datasets[name].metadata)
        return resolved

    def list_datasets(self) -> list[DatasetInfo]:
        return self._fetch_datasets(has_metadata=True)

    def _fetch_datasets(self, has_metadata: bool) -> list[DatasetInfo]:
        infos: list[DatasetInfo] = []
        while True:
            response = self._connection.call(messages.ListDatasets(None, infos[-1].name if infos else "", has_metadata))
            infos += _list_dataset_infos(response)
            if not response.get_message(messages.Datasets).has_more:
                return infos

    def get_dataset(self, name: str) -> DatasetInfo:
        request = messages.ListDatasets(check_string("name", name))
        return _list_dataset_infos(self._connection.call(request))[0]

    def list_files(self, name: str) -> list[FileRecord]:
        """Return the files of data set `name`, with their replicas, in sequential order."""
        return list(self._plans.get_manifest(self.get_dataset(name).manifest_blob))

    def download_dataset(self, name: str, output_directory: str | os.PathLike[str]) -> list[Path]:
        """Copy the files that a query wrote for the data set `name`. Return their paths, in sequential order."""
        _get_origin(info := self.get_dataset(name))
        files = list(self._plans.get_manifest(info.manifest_blob))
        return download_files(self._connection, info.name, files, output_directory, is_published=True)

    def list_source_ranges(self, name: str) -> list[EventRange]:
        """Return the coverage of the derived data set `name`: the events that its rows were computed from."""
        origin = _get_origin(info := self.get_dataset(name))
        sources = [replace(info, name=source, manifest_blob=blob) for source, blob in origin.sources.items()]
        plan = self._plans.load_plan(PlanKey.from_query(sources, msgspec.convert(origin.options, QueryOptions)))
        return list(iter_event_ranges(plan.list_ranges(plan.all_chunks), plan.shared_files))

    def read_events(self, entries: Iterable[Any], columns: str | Iterable[str] | None = None) -> Any:
        """Return an awkward array with `columns`, by default all, of the events in `entries`, in sequential order.

        `entries` is an `EventRange`, several of them, or the `EntryList` output of a view.
        """
        from livehist.client.event_reads import read_columns

        selected = SelectedEntries(parse_entries(entries))
        if not selected:
            raise InvalidRequestError("entries has no events")
        names = None if columns is None else [columns] if isinstance(columns, str) else list(columns)
        datasets = {item.dataset for item in selected.selections if item.content_key != UNSELECTED_KEY}
        query = self.submit(functools.partial(read_columns, names), datasets, name="read_events", entries=selected)
        try:
            return query.result().outputs.value
        finally:
            query.cancel()
            query.delete()

    def submit(
        self,
        analysis: Any,
        datasets: DatasetNames,
        *,
        name: str | None = None,
        files: Iterable[str | os.PathLike[str]] = (),
        modules: Iterable[str | ModuleType] = (),
        environment: Mapping[str, str | None] | None = None,
        requirements: RequirementsArgument = None,
        friends: str | Iterable[str] = (),
        entries: Iterable[Any] | None = None,
        skipped_files: Iterable[str] = (),
        **options: Any,
    ) -> Query:
        """Start `analysis(events)` on every chunk of `datasets`: one name, several, or {name: metadata}.

        `datasets` may also name unregistered files: as globs, paths, URLs, file lists, {path: tree} or a fileset.
        `files`, `modules` and the variables in `environment` are shipped with the code.
        `requirements` lists packages to install for the query, such as "xgboost==3.0.2", or is a requirements file.
        `friends` names `Friend` outputs of earlier queries. `entries` restricts the query as in `read_events`.
        `skipped_files` has a message for each input that the caller has left out, and is stored with the query.
        `options` are the fields of `QueryOptions`.
        """
        list_names = functools.cache(lambda: {info.name for info in self._fetch_datasets(has_metadata=False)})
        metadata_by_dataset, unregistered, resolved = parse_inputs(datasets, list_names)
        query_options = _build_options(options)
        friend_names = parse_friend_names(friends)
        if not unregistered:  # Their scan would need a second connection meanwhile.
            self._connection.prefetch_sequence()
        needs_all_files = entries is not None or friend_names or query_options.fraction or query_options.empty_files
        max_events = None if needs_all_files else query_options.max_events
        get_submission = functools.cache(lambda: build_submission(analysis, files, modules, environment, requirements))
        manifest_by_dataset = self._resolve_files(unregistered, max_events, get_submission)
        request, artifacts = get_submission()
        request.name = str(name or request.name)
        request.metadata_by_dataset, request.options = metadata_by_dataset, query_options
        request.friends = friend_names
        attached = select_inline_artifacts(artifacts)
        if entries is not None:
            request.entries_digest = _attach_artifact(attached, parse_entries(entries))
        if boundaries := {key: item.chunk_boundaries for key, item in resolved.items() if item.chunk_boundaries}:
            request.boundaries_digest = _attach_artifact(attached, boundaries)
            request.options = replace(query_options, plan_version=FIXED_CHUNKS_PLAN_VERSION)
        request.skipped_files = truncate_problems(list(map(str, skipped_files)), MAX_REPORTED_PROBLEMS)
        request.manifest_by_dataset = {key: item.manifest_blob for key, item in resolved.items()} | manifest_by_dataset
        if unregistered:
            with contextlib.suppress(NotFoundError):  # A new leader does not know the previous one's file lists.
                return self._send_submission(request, attached, artifacts)
            request.request_id = secrets.token_hex(16)  # The previous ID would get the stored refusal.
            request.min_sequence = None
            request.manifest_by_dataset |= self._resolve_files(unregistered, max_events)
        return self._send_submission(request, attached, artifacts)

    def _send_submission(
        self, request: messages.Submit, attached: dict[str, bytes], artifacts: Mapping[str, bytes]
    ) -> Query:
        info = send_submission(self._connection, request, attached, artifacts)
        return Query(self, self._connection, self._plans, info, expects_result=True)

    def get_query(self, query_id: str) -> Query:
        """Attach to a running or finished query."""
        request = messages.ListQueries(check_string("query_id", query_id).strip())
        info = self._connection.call(request).get_message(messages.Queries).queries[0]
        return Query(self, self._connection, self._plans, info)

    def list_queries(self, limit: int = 100) -> list[QueryInfo]:
        """Return the caller's queries and those shared with the caller, newest first. Warns if some are unreadable."""
        listing = self.fetch_query_listing(limit)
        _warn_if_unreadable(listing.unreadable_count, "listed")
        return listing.queries

    def fetch_query_listing(self, limit: int = 100, search: str = "") -> messages.Queries:
        """Like `list_queries`, with the number of unreadable queries in place of the warning."""
        infos: list[QueryInfo] = []
        while True:
            request = messages.ListQueries(None, limit - len(infos), search, infos[-1].sort_key if infos else None)
            page = self._connection.call(request).get_message(messages.Queries)
            infos += page.queries
            if not page.has_more:
                return messages.Queries(infos, page.unreadable_count)

    def delete_queries(self, *, older_than: timedelta, user: str | None = None) -> int:
        """Delete the caller's queries that ended more than `older_than` ago, and return their number.

        The administrator may name another `user`.
        """
        if not isinstance(older_than, timedelta) or older_than < timedelta(0):
            raise InvalidRequestError(f"older_than must be a non-negative datetime.timedelta, not {older_than!r}")
        owner = None if user is None else check_string("user", user)
        request = messages.DeleteOldQueries(age_seconds := older_than.total_seconds(), owner)
        request.client_cutoff = time.time() - age_seconds if age_seconds else None
        result = self._connection.call(request).get_message(messages.DeletedQueries)
        _warn_if_unreadable(result.unreadable_count, "deleted")
        return result.deleted_count

    def get_cluster_status(self) -> messages.ClusterStatus:
        return self._connection.call(messages.GetClusterStatus()).get_message(messages.ClusterStatus)

    def get_cluster_usage(self) -> list[messages.UserUsage]:
        """Return your slot time, unfinished queries and stored bytes; for the administrator, those of every user."""
        return self._connection.call(messages.GetClusterUsage()).get_message(messages.ClusterUsage).users

    def get_worker_usage(self) -> dict[str, MachineUsage]:
        """Return what each worker's machine did in the last five seconds, by the worker's name."""
        return self._connection.call(GetWorkerUsage()).get_message(WorkerUsageReply).usage_by_worker

    def drain_node(self, name: str) -> None:
        """Administrator only: return once the worker, sub-master or master `name` can be stopped."""
        while not self._connection.call(messages.DrainNode(name)).get_message(messages.DrainProgress).is_drained:
            time.sleep(PROBE_INTERVAL)

    def create_token(self, user: str) -> str:
        """Administrator only: return a new token that authenticates as `user`."""
        token = secrets.token_hex(24)
        self._connection.call(messages.CreateToken(user, token))
        return token

    def revoke_tokens(self, user: str) -> None:
        """Administrator only: revoke every token of `user`, and stop their queries."""
        self._connection.call(messages.RevokeTokens(user))

    def forget_storage_root(self, name: str) -> None:
        """Administrator only: let registrations proceed without the decommissioned storage root `name`."""
        self._connection.call(messages.ForgetStorageRoot(name))

    def call_before_close(self, callback: Callable[[], None]) -> None:
        self._close_callbacks.callback(callback)

    def close(self) -> None:
        """Close the connections. Queries continue on the cluster."""
        with contextlib.closing(self._connection):
            self._close_callbacks.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Client {self.url}>"

    def _repr_html_(self) -> str | None:
        try:
            status = self._connection.call(messages.GetClusterStatus(), deadline=time.monotonic() + DISPLAY_TIMEOUT)
        except (LivehistError, TimeoutError):
            return None
        sites = status.get_message(messages.ClusterStatus).sites
        slots = {f"Slots at {site.name}": sum(site.slots_by_worker.values()) for site in sites}
        datasets = [(item.name, item.file_count, item.event_count, item.owner) for item in self.list_datasets()]
        return format_properties("Client", self.url, slots) + format_table(
            ["Data set", "Files", "Events", "Owner"], datasets
        )

    def _resolve_files(
        self, datasets: Mapping[str, DatasetSpec], max_events: int | None, while_waiting: Callable[[], object] = int
    ) -> dict[str, str]:
        """Scan the files of unregistered `datasets`, and return the manifest blob of each."""
        responses = self._scan_datasets(datasets, False, max_events, while_waiting)
        return {name: _get_manifest_blob(response) for name, response in responses.items()}

    def _scan_datasets(
        self,
        datasets: Mapping[str, DatasetSpec],
        skips_unreadable: bool,
        max_events: int | None,
        while_waiting: Callable[[], object],
    ) -> dict[str, Response]:
        def resolve_dataset(name: str) -> Response:
            payload = _encode_patterns(datasets[name].patterns)
            return self._run_scan(messages.ResolveFiles(name, skips_unreadable, max_events), [payload], None)

        pool = ThreadPoolExecutor(MAX_CONCURRENT_SCANS)
        try:
            responses = pool.map(resolve_dataset, datasets)
            while_waiting()
            return dict(zip(datasets, responses, strict=True))
        finally:
            pool.shutdown(wait=False, cancel_futures=True)  # An interrupt or error must not wait for the other scans.

    def _run_scan(self, request: Message, payload: list[Buffer], report_progress: ReportProgress | None) -> Response:
        """Poll for the outcome of `request`, and repeat it if the leader that ran the scan is lost."""
        for _ in range(MAX_SCAN_ATTEMPTS):
            response = self._connection.call(request, payload)
            while isinstance(progress := response.message, ScanProgress):
                if report_progress is not None:
                    report_progress(progress.described_count, progress.total_count)
                response = self._connection.call(AwaitScan(progress.scan_id))
            if isinstance(response.message, messages.Datasets) and (roots := response.message.unlisted_roots):
                warnings.warn(
                    f"HTTP has no directory listing, so under the storage roots {roots} a glob matches only files that "
                    "have a replica elsewhere; name any other file",
                    RuntimeWarning,
                    stacklevel=3,
                )
            if not isinstance(response.message, Done):
                return response
        raise UnavailableError(f"the masters lost or could not store the scan's result {MAX_SCAN_ATTEMPTS} times")


def connect(
    url: str | None = None,
    token: str | None = None,
    ca_file: str | os.PathLike[str] | None = None,
    *,
    reconnect_timeout: float = DEFAULT_RECONNECT_TIMEOUT,
) -> Client:
    """Connect to "livehist://host:port[,host:port...]".

    Omitted arguments come from LIVEHIST_URL, LIVEHIST_TOKEN and LIVEHIST_CA_FILE, then from the TOML file at
    LIVEHIST_CONFIG or ~/.config/livehist/client.toml.
    """
    return Client(resolve_settings(url, token, ca_file), reconnect_timeout)
