"""The back end of a query page, shared by the web server and the Jupyter widget."""

import functools
import itertools
import threading
from collections.abc import Callable

from livehist.client.query import Query
from livehist.model.client_messages import OutputSelection
from livehist.model.queries import Status
from livehist.model.view import View
from livehist.web.feed import POLL_INTERVAL_SECONDS, Feed
from livehist.web.plots import PlotCatalog
from livehist.web.protocol import Command, Control, GetRanges, Publish, SliceRequest, Subscribe
from livehist.web.slices import Slice, flatten_outputs
from livehist.web.summaries import RateEstimator, build_ranges_document, compute_queue_positions, summarize_view

MAX_VIEWER_COUNT = 4


class QueryFeed(Feed):
    """Publishes views in ascending sequence. The summary and the slices in a message belong to the same view.

    Until a viewer subscribes, the slices are the defaults of the first `default_plot_count` plots.
    """

    def __init__(self, get_query: Callable[[], Query], publish: Publish, default_plot_count: int = 0) -> None:
        super().__init__(publish)
        self._get_query = functools.cache(get_query)
        self._default_plot_count = default_plot_count
        self._requests_by_viewer: dict[str, list[SliceRequest]] = {}
        self._published_requests: set[SliceRequest] = set()
        self._catalog = PlotCatalog()
        self._rate_estimator = RateEstimator()
        self._view: View | None = None

    def publish_latest_view(self, timeout: float) -> None:
        """Fetch and publish the latest view, waiting for at most `timeout` seconds."""
        thread = threading.Thread(target=self._run_action, args=("update", self._refresh_view), daemon=True)
        thread.start()
        thread.join(timeout)

    def _can_change(self) -> bool:
        return self._view is None or self._view.status not in (Status.COMPLETE, Status.CANCELLED, Status.FAILED)

    def _poll_cluster(self) -> None:
        self._refresh_view(self._view.sequence if self._view else -1)

    def _dispatch_command(self, command: Command) -> None:
        match command:
            case Subscribe(viewer_id, requests):
                self._update_subscription(viewer_id, requests)
            case Control(action):
                self._run_in_background(action, lambda: getattr(self._get_query(), action)())
            case GetRanges(viewer_id):
                self._run_in_background("download", lambda: self._publish_ranges(viewer_id))

    def _update_subscription(self, viewer_id: str, requests: list[SliceRequest]) -> None:
        with self._lock:
            self._requests_by_viewer.pop(viewer_id, None)
            self._requests_by_viewer[viewer_id] = requests
            if len(self._requests_by_viewer) > MAX_VIEWER_COUNT:
                del self._requests_by_viewer[next(iter(self._requests_by_viewer))]
            if not self._published_requests.issuperset(requests):
                self._run_in_background("slice request", self._refresh_view)

    def _publish_ranges(self, viewer_id: str) -> None:
        if self._view is not None:
            message = {"viewer_id": viewer_id, "ranges": build_ranges_document(self._view)}
            self._publish_message("ranges", message, allow_repeat=True)

    def _resolve_slices(self, catalog: PlotCatalog) -> list[Slice]:
        """A view holds one slice per output, so the viewer that subscribed last decides each plot's slice."""
        with self._lock:
            requests = list(itertools.chain.from_iterable(self._requests_by_viewer.values()))
            if not self._requests_by_viewer:
                plots = itertools.islice(catalog.plots_by_id.values(), self._default_plot_count)
                requests = [SliceRequest(plot.id, plot.default_roles) for plot in plots]
        request_by_plot = {request.plot_id: request for request in requests if request.plot_id in catalog.plots_by_id}
        return [Slice(catalog, request) for request in request_by_plot.values()]

    def _refresh_view(self, after_sequence: int = -1) -> None:
        """Fetch and publish a view. Repeat if the subscription or a growing axis invalidated the selections."""
        query, catalog = self._get_query(), self._catalog
        while not self._closed.is_set():
            selections = _list_selections(self._resolve_slices(catalog))
            if (described := query.get_described_view(after_sequence, POLL_INTERVAL_SECONDS, selections)) is None:
                if self._view is None or self._view.status != Status.QUEUED:
                    return
                after_sequence = -1  # The queue position changes without a commit.
                continue
            view, after_sequence = described.view, -1
            catalog = PlotCatalog(described.description, view.info.datasets)
            positions = compute_queue_positions(query.get_cluster_status()) if view.status == Status.QUEUED else {}
            with self._lock:
                slices = self._resolve_slices(catalog)
                is_latest = self._view is None or view.sequence >= self._view.sequence
                if is_latest and _list_selections(slices) == selections:
                    self._publish_view(view, catalog, slices, positions.get(query.id))
                    return

    def _publish_view(self, view: View, catalog: PlotCatalog, slices: list[Slice], queue_position: int | None) -> None:
        outputs = flatten_outputs(view.outputs)
        summary = summarize_view(view, queue_position, self._rate_estimator.update_rate(view.info))
        message = {"summary": summary, "slices": [item.build_message(outputs) for item in slices]}
        self._view, self._catalog, self._published_requests = view, catalog, {item.request for item in slices}
        self._publish_message("catalog", catalog.build_message())
        self._publish_message("view", message)


def _list_selections(slices: list[Slice]) -> list[OutputSelection]:
    return [selection for item in slices for selection in item.selections]
