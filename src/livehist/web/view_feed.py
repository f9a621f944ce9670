"""Publishes the views of one query, with the slices that its viewers show."""

import functools
import itertools
import math
import threading
from typing import Any

from livehist.client.client import Client
from livehist.client.query import DescribedView
from livehist.model.client_messages import OutputSelection
from livehist.model.queries import Status
from livehist.model.timeline import Timeline
from livehist.model.view import View
from livehist.web.feed import POLL_INTERVAL_SECONDS, Feed
from livehist.web.plots import Plot, PlotCatalog
from livehist.web.processes import ProcessScaler
from livehist.web.protocol import MAX_PLOT_COUNT, Publish, SliceRequest, Subscribe
from livehist.web.sample_scaling import OutputsByPath, Scaling
from livehist.web.slices import Slice, flatten_outputs, index_totals
from livehist.web.summaries import RateEstimator, summarize_view

MAX_VIEWER_COUNT = 4
MAX_UNREQUESTED_PLOT_COUNT = 100
MAX_UNREQUESTED_BIN_COUNT = 100_000
LAST_VIEW_TIMEOUT_SECONDS = 5.0


class ViewFeed(Feed):
    """Publishes views in ascending sequence. The summary and the slices in a message belong to the same view.

    With `includes_hidden_plots`, a message also has the plots outside the viewport, for a page that may be unable to
    ask for them later. An overlay groups its outputs into plots as its `page_feed` does. `shown_plots` has the plots of
    earlier connections, whose defaults this feed keeps, and receives its own.
    """

    def __init__(
        self,
        client: Client,
        query_id: str,
        publish: Publish,
        includes_hidden_plots: bool = False,
        page_feed: "ViewFeed | None" = None,
        shown_plots: dict[str, Plot] | None = None,
    ) -> None:
        super().__init__(publish)
        self.query_id = query_id
        self._get_query = functools.cache(lambda: client.get_query(query_id))
        self._includes_hidden_plots = includes_hidden_plots
        self._page_feed = page_feed
        self._shown_plots = {} if shown_plots is None else shown_plots
        self._subscriptions: dict[str, Subscribe] = {}  # By viewer ID, the newest last.
        self._published_requests: set[SliceRequest] = set()
        self._described: DescribedView | None = None
        self._catalog = PlotCatalog()
        self._rate_estimator = RateEstimator()
        self._timeline: tuple[int, Timeline] = (-1, [])  # With the sequence of the final view that it describes.
        self._view: View | None = None

    def update_subscription(self, subscription: Subscribe) -> None:
        with self._lock:
            previous = self._subscription
            self._subscriptions.pop(subscription.viewer_id, None)
            self._subscriptions[subscription.viewer_id] = subscription
            if len(self._subscriptions) > MAX_VIEWER_COUNT:
                del self._subscriptions[next(iter(self._subscriptions))]
            if (previous.search, previous.large_id) != (subscription.search, subscription.large_id):
                self._run_in_background("search", self._publish_catalog)
            is_new = not self._published_requests.issuperset(subscription.requests)
            if is_new or previous.normalization != subscription.normalization:
                self._run_in_background("slice request", self._refresh_view, retry=True)

    def publish_last_view(self) -> None:
        """Fetch and publish the latest view with its hidden plots, before the page loses its back end."""
        self._includes_hidden_plots = True
        thread = threading.Thread(target=self._run_action, args=("update", self._refresh_view), daemon=True)
        thread.start()
        thread.join(LAST_VIEW_TIMEOUT_SECONDS)

    @property
    def _subscription(self) -> Subscribe:
        """The newest one. The viewers of a widget share their settings."""
        return next(reversed(self._subscriptions.values()), Subscribe("", []))

    def _publish_catalog(self) -> None:
        with self._lock:
            if self._page_feed is None:
                message = self._catalog.build_message(self._subscription.search, [self._subscription.large_id])
                self._publish_message("catalog", message)
            self._shown_plots.update(self._catalog.plots_by_id)

    def _can_change(self) -> bool:
        return self._view is None or self._view.status not in (Status.COMPLETE, Status.CANCELLED)

    def _poll_cluster(self) -> None:
        self._refresh_view(self._view.sequence if self._view else -1)

    def _resolve_slices(self, catalog: PlotCatalog) -> list[Slice]:
        """A view holds one slice per output, so the viewer that subscribed last decides each plot's slice."""
        with self._lock:
            visible = {item.plot_id: item for viewer in self._subscriptions.values() for item in viewer.requests}
            changed = {
                item.plot_id: item for viewer in self._subscriptions.values() for item in viewer.changed_requests
            }
        slices = [Slice(catalog, request) for plot_id, request in visible.items() if plot_id in catalog.members_by_id]
        listed_ids = catalog.find_plot_ids(self._subscription.search) if self._includes_hidden_plots else ()
        hidden_plots = (catalog.get_plot(plot_id) for plot_id in listed_ids if plot_id not in visible)
        remaining_bin_count = MAX_UNREQUESTED_BIN_COUNT
        page_plots = self._page_feed._catalog.plots_by_id if self._page_feed else {}
        for own_plot in itertools.islice(hidden_plots, MAX_UNREQUESTED_PLOT_COUNT):
            plot = page_plots.get(own_plot.id, own_plot)
            dataset = plot.default_map_dataset if "y" in plot.default_roles else None
            item = Slice(catalog, changed.get(plot.id) or SliceRequest(plot.id, plot.default_roles, dataset))
            if item.count_bins() <= remaining_bin_count:
                remaining_bin_count -= item.count_bins()
                slices.append(item)
        return slices

    def _refresh_view(self, after_sequence: int = -1) -> None:
        """Fetch and publish a view. Repeat if the subscription or a growing axis invalidated the selections."""
        with self._lock:
            described, catalog = self._described, self._catalog
        while not self._closed.is_set():
            selections = self._list_selections(catalog, requested_slices := self._resolve_slices(catalog))
            previous, described = described, self._fetch_view(after_sequence, selections, described)
            if described is None:
                return
            view, after_sequence = described.view, -1
            if view.status == Status.CANCELLED:
                catalog = PlotCatalog()
            elif previous is None or _get_layout(described) != _get_layout(previous):
                page_info = self._page_feed._get_query().last_info if self._page_feed else view.info
                catalog = PlotCatalog(
                    described.description,
                    view.info.datasets,
                    len(page_info.datasets) > 1,
                    self._shown_plots | self._catalog.plots_by_id,
                    _get_layout(described)[1],
                )
            if view.status.is_final:
                self._fetch_timeline(view.sequence)
            totals = self._fetch_totals(totals_selections := _list_totals_selections(requested_slices))
            with self._lock:
                slices = self._resolve_slices(catalog)
                is_latest = self._view is None or view.sequence >= self._view.sequence
                has_equal_selections = self._list_selections(catalog, slices) == selections
                if is_latest and has_equal_selections and _list_totals_selections(slices) == totals_selections:
                    is_new, self._described, self._catalog = catalog is not self._catalog, described, catalog
                    if is_new:
                        self._publish_catalog()
                    self._publish_view(view, slices, totals)
                    return

    def _fetch_view(
        self, after_sequence: int, selections: list[OutputSelection], previous: DescribedView | None
    ) -> DescribedView | None:
        """A long description takes seconds, so it is not fetched again for the sequence of `previous`."""
        if after_sequence < 0 and previous and len(previous.description) > MAX_PLOT_COUNT:
            view = self._get_query().get_view(outputs=selections)
            if view and view.sequence == previous.view.sequence:
                return DescribedView(view, previous.description)
        return self._get_query().get_described_view(after_sequence, POLL_INTERVAL_SECONDS, selections)

    def _list_selections(self, catalog: PlotCatalog, slices: list[Slice]) -> list[OutputSelection]:
        settings = self._subscription.normalization
        weight_sums = map(OutputSelection, catalog.normalizer.list_paths(settings) if settings else ())
        return [*(selection for item in slices for selection in item.selections), *weight_sums]

    def _fetch_totals(self, selections: list[OutputSelection]) -> OutputsByPath:
        """A view holds one slice per output, so these need a request of their own."""
        described = self._get_query().get_described_view(-1, math.inf, selections) if selections else None
        return {} if described is None else index_totals(described.view.outputs, described.description)

    def _fetch_timeline(self, sequence: int) -> None:
        if sequence > self._timeline[0]:
            self._timeline = sequence, self._get_query().get_timeline()

    def _publish_view(self, view: View, slices: list[Slice], totals: OutputsByPath) -> None:
        outputs = flatten_outputs(view.outputs)
        is_scalable = not view.info.unopened_file_count
        scaled_outputs = flatten_outputs(view.scaled_outputs) if is_scalable else {}
        scaled = {path: item for path, item in scaled_outputs.items() if item is not outputs[path]}
        summary = summarize_view(view, self._rate_estimator.update_rate(view.info, self._timeline[1]))
        self._view, self._published_requests = view, {item.request for item in slices}
        is_whole, settings = view.event_count == sum(view.opened_sizes.values()), self._subscription.normalization
        estimates = scaled if is_scalable and not is_whole else outputs
        rows = None if settings is None else self._catalog.normalizer.compute_factors(settings, estimates)
        factors = None if rows is None else {name: factor for name, (_, factor) in rows.items()}
        scaling = Scaling(self._catalog, ProcessScaler(view) if is_scalable and not is_whole else None, factors)
        messages = [item.build_message(outputs, scaled, totals, scaling) for item in slices]
        self._publish_message("view", {"summary": summary | {"normalization": rows}, "slices": messages})


def _get_layout(described: DescribedView) -> tuple[Any, list[tuple[tuple[Any, ...], str]]]:
    """Return what a catalog depends on: the description, and each path that has a yield with its data set."""
    yields = described.view.yields_by_dataset
    return described.description, [(path, dataset) for dataset, paths in yields.items() for path in paths]


def _list_totals_selections(slices: list[Slice]) -> list[OutputSelection]:
    return [selection for item in slices for selection in item.totals_selections]
