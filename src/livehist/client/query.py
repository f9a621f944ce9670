"""The handle of a submitted query."""

import math
import os
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, wait
from pathlib import Path
from typing import Any, Literal, NamedTuple, Protocol

from livehist.client.code_replacement import replace_code
from livehist.client.connection import LeaderConnection, run_in_thread
from livehist.client.downloads import download_files
from livehist.client.failures import Failure
from livehist.client.plans import PlanCache
from livehist.client.submissions import build_submission
from livehist.client.view_contents import ViewContent
from livehist.client.view_sources import ViewSources
from livehist.errors import (
    IncompleteResultError,
    InvalidRequestError,
    LivehistError,
    QueryCancelledError,
    QueryFailedError,
    ReadError,
)
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import (
    ControlQuery,
    DeleteQuery,
    GetDiagnostics,
    GetLogs,
    GetUnreadableChunks,
    GetView,
    ListQueries,
    Logs,
    OutputSelection,
    Queries,
    QueryDiagnostics,
    ShareQuery,
    UnreadableChunks,
    ViewHeader,
    check_known_sequence,
)
from livehist.model.codec import decode
from livehist.model.derived_messages import ListQueryFiles
from livehist.model.descriptions import unpack_descriptions
from livehist.model.files import DatasetInfo, FileRecord
from livehist.model.html import format_properties
from livehist.model.profiles import Profile
from livehist.model.queries import LogRecord, QueryInfo, Status
from livehist.model.time_breakdown import GetTimeBreakdown, TimeBreakdown, TimeBreakdownReply
from livehist.model.view import MissingRange, View, list_missing_ranges
from livehist.transport.interface import Response

# A silent leader is noticed only when a poll is overdue, so polls are short.
POLL_SECONDS = 2.0
# Added to a timeout for the last response to arrive, so that `result(timeout=0)` returns a finished query's result.
RESPONSE_GRACE_SECONDS = 1.0
MAX_PREFETCHED_BYTES = 100_000_000
PREFETCH_SECONDS = 30.0  # The whole result is awaited in the background for this long after a view of some outputs.

OutputKeys = Iterable[str | int | tuple[str | int, ...] | OutputSelection]


class DescribedView(NamedTuple):
    view: View
    description: list[dict[str, Any]]


def _build_selections(outputs: OutputKeys | None) -> tuple[OutputSelection, ...] | None:
    if outputs is None:
        return None
    return tuple(
        key if isinstance(key, OutputSelection) else OutputSelection(key if isinstance(key, tuple) else (key,))
        for key in ([outputs] if isinstance(outputs, str) else outputs)
    )


def check_string(parameter: str, value: object) -> str:
    if not isinstance(value, str):
        raise InvalidRequestError(f"{parameter} must be a string, not {value!r}")
    return str(value)


def check_result(view: View) -> None:
    """Raise the error that corresponds to the status of the final view `view`, unless it is complete or stopped."""
    if view.status is Status.FAILED:
        raise QueryFailedError(view.info.error)
    if view.status is Status.CANCELLED:
        raise QueryCancelledError(f"query {view.info.id} was cancelled")
    if view.status is Status.INCOMPLETE:
        raise IncompleteResultError(view)


class QueryClient(Protocol):
    """The methods of `Client` that its queries call."""

    def get_dataset(self, name: str) -> DatasetInfo: ...

    def download_dataset(self, name: str, output_directory: str | os.PathLike[str]) -> list[Path]: ...

    def get_query(self, query_id: str) -> "Query": ...


class Query:
    """A query on the cluster, which runs whether or not a client is attached. Thread-safe.

    A handle never returns a view that is older than any state that it had seen when the call began.
    One that `expects_result` downloads it during its commit, even if only some outputs are being watched.
    """

    def __init__(
        self,
        client: QueryClient,
        connection: LeaderConnection,
        plans: PlanCache,
        info: QueryInfo,
        expects_result: bool = False,
    ) -> None:
        self.id = info.id
        self.client = client
        self._connection = connection
        self._plans = plans
        self.last_info = info
        self._plan: tuple[list[str], Future[ChunkPlan]] | None = None  # With the names of its manifests.
        self._download: tuple[int, Future[DescribedView | None]] | None = None  # With the ID of its thread's process.
        self._expects_result = expects_result
        self._prefetch_until = -math.inf
        self._sources = ViewSources(connection)
        self._content = ViewContent()  # Of the last large live view.
        self._lock = threading.Lock()

    def iter_views(self, outputs: OutputKeys | None = None) -> Iterator[View]:
        """Yield views with ascending sequence numbers, ending with the final one. A slow consumer skips views.

        Unless `outputs` is `[]`, it starts at the first view that has events or is final: earlier ones have no outputs.
        Raises `QueryFailedError` in place of the final view of a failed query.
        """
        selections = _build_selections(outputs)
        sequence, is_visible = -1, selections == ()
        while True:
            view = self.wait_for_view(sequence, selections)
            if view.status is Status.FAILED:
                check_result(view)
            if is_visible := is_visible or view.event_count > 0 or view.status.is_final:
                yield view
            if view.status.is_final:
                return
            sequence = view.sequence

    def result(self, timeout: float | None = None) -> View:
        """Wait for the final view of a complete or stopped query.

        Raises `IncompleteResultError`, `QueryFailedError`, `QueryCancelledError`, or `TimeoutError` after `timeout`
        seconds, which leaves the query running. A transfer that outlasts `timeout` is repeated in the background, for a
        later call.
        """
        wait_until = time.monotonic() + (math.inf if timeout is None else max(timeout, 0.0))
        deadline = wait_until + RESPONSE_GRACE_SECONDS
        if (fetched := self._take_download(deadline)) is None:
            try:
                fetched = self._fetch_view(-1, max(0.0, wait_until - time.monotonic()), deadline, final_only=True)
            except TimeoutError:
                self._download = os.getpid(), run_in_thread(self._fetch_view, -1, 0.0, math.inf, final_only=True)
                raise
        if fetched is None:
            raise TimeoutError(f"query {self.id} did not end within timeout={timeout} s; it continues to run")
        check_result(fetched.view)
        return fetched.view

    def get_view(
        self, after_sequence: int = -1, wait_seconds: float = 0.0, outputs: OutputKeys | None = None
    ) -> View | None:
        """Return the newest view, or None if its sequence does not exceed `after_sequence` within `wait_seconds`.

        `outputs` limits the transfer to these keys, tuples of nested keys, or `OutputSelection` slices.
        """
        if outputs is not None:
            self._start_prefetch()
        is_result_new = self.last_info.status.is_final and self.last_info.sequence > after_sequence
        fetched = self._take_download(math.inf) if outputs is None and is_result_new else None
        if fetched is None or fetched.view.sequence < self.last_info.sequence:
            fetched = self._fetch_view(after_sequence, wait_seconds, math.inf, selections=_build_selections(outputs))
        return None if fetched is None else fetched.view

    def wait_for_view(self, after_sequence: int = -1, outputs: OutputKeys | None = None) -> View:
        """Like `get_view`, without a limit on the wait."""
        view = self.get_view(after_sequence, math.inf, outputs)
        assert view is not None
        return view

    def get_described_view(
        self, after_sequence: int = -1, wait_seconds: float = 0.0, outputs: OutputKeys | None = None
    ) -> DescribedView | None:
        """Like `get_view`, with the description of all outputs of that same view."""
        selections = _build_selections(outputs)
        return self._fetch_view(after_sequence, wait_seconds, math.inf, selections=selections, describe_outputs=True)

    def describe_outputs(self) -> list[dict[str, Any]]:
        """Return the path, kind and axes of each output, without contents. Empty until a chunk is saved."""
        response = self._poll_view(-1, 0.0, math.inf, selections=(), describe_outputs=True)
        return unpack_descriptions(response.get_message(ViewHeader).description) if response else []

    def get_info(self) -> QueryInfo:
        return self._fetch_info(ListQueries(self.id))

    def get_logs(self) -> list[LogRecord]:
        """Return what the analysis printed, and the failures on workers."""
        return self._connection.call(GetLogs(self.id)).get_message(Logs).records

    def get_timeline(self) -> list[tuple[float, str]]:
        """Return (seconds since submission, event) for each stage of the query."""
        return self._connection.call(GetLogs(self.id)).get_message(Logs).timeline

    def get_time_breakdown(self) -> TimeBreakdown:
        """Return the workers' phases, what their time went to, and the last ones with the cause. Print it."""
        return self._connection.call(GetTimeBreakdown(self.id)).get_message(TimeBreakdownReply).breakdown

    def get_profile(self) -> Profile:
        """Return the costliest functions, lines and branches over all workers, as of the runs that have ended."""
        return self._connection.call(GetDiagnostics(self.id)).get_message(QueryDiagnostics).profile

    def list_failures(self) -> list[Failure]:
        """Return the analysis's exceptions since the last `resume`, grouped by traceback, the most frequent first."""
        groups = self._connection.call(GetDiagnostics(self.id)).get_message(QueryDiagnostics).failures
        plan = self._load_plan(self.get_info()).result()
        return [Failure(self._connection, self.id, plan, group) for group in groups]

    def list_files(self) -> dict[str, list[FileRecord]]:
        """Return the files of each data set, as of the submission."""
        return {item.name: list(self._plans.get_manifest(item.manifest_blob)) for item in self.get_info().datasets}

    def list_unreadable_ranges(self) -> list[MissingRange]:
        """Return the ranges for which the running query waits, because none of their replicas can be read."""
        message = self._connection.call(GetUnreadableChunks(self.id)).get_message(UnreadableChunks)
        return list_missing_ranges(self._load_plan(self.get_info()).result(), message.chunks_by_reason)

    def download_files(self, dataset: str, output_directory: str | os.PathLike[str]) -> list[Path]:
        """Like `Client.download_dataset`, for the files that a query that is not complete has saved for `dataset`.

        If the query completes during the download, the result may be its whole data set.
        """
        listing = self._connection.call(ListQueryFiles(self.id, check_string("dataset", dataset))).payload
        files = decode(listing, list[FileRecord])
        try:
            return download_files(self._connection, dataset, files, output_directory, is_published=False)
        except ReadError:  # A publication combines small files, and then deletes them.
            is_complete = self.get_info().status is Status.COMPLETE
            origin = self.client.get_dataset(dataset).origin if is_complete else None
            if origin is None or origin.query_id != self.id:
                raise
        return self.client.download_dataset(dataset, output_directory)

    def stop(self) -> QueryInfo:
        """End the query, and keep what is saved as its result."""
        return self._control("stop")

    def cancel(self) -> QueryInfo:
        """End the query without a result."""
        return self._control("cancel")

    def resume(self, analysis: Any = None, **shipping: Any) -> QueryInfo:
        """Process the ranges that a stopped, incomplete or failed query lacks.

        `analysis` replaces the query's code for those ranges, and the result is marked as mixed. That is refused unless
        both versions give the same outputs for a sample of the saved chunks. `shipping` has the `files`, `modules`,
        `environment` and `requirements` of `analysis`, as in `Client.submit`; only the last is inherited.
        """
        if analysis is not None:
            replace_code(self, self.client.get_query, self._connection, *build_submission(analysis, **shipping))
            return self.get_info()
        if shipping:
            raise InvalidRequestError(f"resume takes {', '.join(shipping)} only together with analysis")
        return self._control("resume")

    def delete(self) -> None:
        """Delete the query, which must have ended, and its result. This cannot be undone."""
        self._connection.call(DeleteQuery(self.id))
        self._download = None

    def share(self, user: str) -> QueryInfo:
        """Let `user` read the query's views, logs and timeline through `Client.get_query(query.id)`."""
        return self._fetch_info(ShareQuery(self.id, check_string("user", user), may_read=True))

    def unshare(self, user: str) -> QueryInfo:
        """Withdraw the access that `share` gave to `user`."""
        return self._fetch_info(ShareQuery(self.id, check_string("user", user), may_read=False))

    def __repr__(self) -> str:
        return f"<Query {self.id} {self.last_info.name!r}>"

    def _repr_html_(self) -> str:
        try:
            return self._fetch_info(ListQueries(self.id), time.monotonic() + POLL_SECONDS)._repr_html_()
        except (LivehistError, TimeoutError) as error:
            return format_properties("Query", self.id, {"Name": self.last_info.name, "Status": f"unknown: {error}"})

    def _start_prefetch(self) -> None:
        def prefetch_result() -> DescribedView | None:
            fields = {"final_only": True, "max_byte_count": MAX_PREFETCHED_BYTES}
            while (fetched := self._fetch_view(-1, PREFETCH_SECONDS, math.inf, **fields)) is None:
                if time.monotonic() >= self._prefetch_until:
                    self._download = None
                    break
            return fetched

        self._prefetch_until = time.monotonic() + PREFETCH_SECONDS
        if self._expects_result and self._download is None and not self.last_info.status.is_final:
            self._download = os.getpid(), run_in_thread(prefetch_result)

    def _take_download(self, deadline: float) -> DescribedView | None:
        """Return the final view from the background, unless the query has changed since."""
        if (item := self._download) is None or item[0] != os.getpid():
            return None
        if self._prefetch_until > -math.inf and deadline < math.inf and not self.last_info.status.is_final:
            return None  # It may be waiting for the end of the query.
        if not wait([download := item[1]], None if deadline == math.inf else deadline - time.monotonic()).done:
            raise TimeoutError(f"the result of query {self.id} has not arrived yet")
        fetched = None if download.exception() else download.result()
        may_be_outdated = fetched is not None and fetched.view.status is not Status.COMPLETE
        if (
            fetched
            and may_be_outdated
            and fetched.view.sequence != self._fetch_info(ListQueries(self.id), deadline).sequence
        ):
            fetched = None
        self._download = None
        return fetched

    def _control(self, action: Literal["stop", "cancel", "resume"]) -> QueryInfo:
        return self._fetch_info(ControlQuery(self.id, action))

    def _fetch_info(self, request: ListQueries | ControlQuery | ShareQuery, deadline: float = math.inf) -> QueryInfo:
        known_sequence = self.last_info.sequence
        info = self._connection.call(request, deadline=deadline).get_message(Queries).queries[0]
        check_known_sequence(self.id, info.sequence, known_sequence)
        return self._update_info(info)

    def _update_info(self, info: QueryInfo) -> QueryInfo:
        with self._lock:
            if info.sequence >= self.last_info.sequence:
                self.last_info = info
            return self.last_info

    def _poll_view(self, after_sequence: int, wait_seconds: float, deadline: float, **fields: Any) -> Response | None:
        """Repeat `GetView` with `fields` until it returns a view or `wait_seconds` have passed."""
        wait_until = time.monotonic() + wait_seconds
        if self.last_info.sequence > after_sequence and not fields.get("final_only"):
            wait_until = math.inf  # The view is known to be committed, although the leader may not have published it.
        while True:
            after_sequence = max(after_sequence, self.last_info.sequence - 1)
            remaining_seconds = max(0.0, wait_until - time.monotonic())
            poll_seconds = min(POLL_SECONDS, remaining_seconds)
            request = GetView(
                self.id,
                after_sequence,
                poll_seconds,
                commit_wait_seconds=remaining_seconds,
                known_sequence=self.last_info.sequence,
                **fields,
            )
            response = self._sources.request_view(request, deadline)
            if isinstance(response.message, ViewHeader) and response.message.info.sequence > after_sequence:
                self._update_info(response.message.info)
                return response
            if time.monotonic() >= wait_until:
                return None

    def _load_plan(self, info: QueryInfo) -> Future[ChunkPlan]:
        """A manifest is replaced, and later deleted, if its derived files move. The chunks stay the same."""
        blobs = [item.manifest_blob for item in info.datasets]
        with self._lock:
            if self._plan is not None:
                pending_blobs, plan = self._plan
                if not plan.exception() if plan.done() else pending_blobs == blobs:
                    return plan
            self._plan = blobs, run_in_thread(self._plans.get_plan, info)
            return self._plan[1]

    def _fetch_view(
        self, after_sequence: int, wait_seconds: float, deadline: float, **fields: Any
    ) -> DescribedView | None:
        self._load_plan(self.last_info)
        # Imported here, while the query runs, because clients that fetch no view do not need numba.
        import_started_at = time.monotonic()
        from livehist.outputs.partial import Partial

        deadline += time.monotonic() - import_started_at
        base = self._content
        response = self._poll_view(after_sequence, wait_seconds, deadline, base_content_id=base.content_id, **fields)
        if response is None:
            return None
        header = response.get_message(ViewHeader)
        content = base.apply_difference(header, [response.payload, *response.later_payloads])
        partial = Partial.decode(*content.parts)
        if content.content_id:
            self._content = ViewContent() if header.info.status.is_final else content
        timeout = None if deadline == math.inf else max(deadline - time.monotonic(), RESPONSE_GRACE_SECONDS)
        plan = self._load_plan(header.info).result(timeout)
        view = partial.build_view(header.info, plan, header.missing_chunks_by_reason)
        return DescribedView(view, unpack_descriptions(header.description))
