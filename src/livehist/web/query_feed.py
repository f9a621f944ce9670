"""The back end of a query page, shared by the web server and the Jupyter widget."""

import json
import time
from typing import Any

from livehist.catalog.names import ADMIN_USER
from livehist.client.client import Client
from livehist.model.queries import Status
from livehist.model.view import View
from livehist.web.feed import POLL_INTERVAL_SECONDS
from livehist.web.insights import fetch_insights
from livehist.web.pdf_file import encode_pdf
from livehist.web.plots import Plot
from livehist.web.protocol import (
    Command,
    Control,
    ExportPdf,
    GetRanges,
    ListMore,
    Publish,
    Subscribe,
    Topic,
    encode_message,
)
from livehist.web.summaries import (
    build_ranges_document,
    compute_queue_positions,
    list_superseded_ids,
    summarize_query,
    summarize_ranges,
)
from livehist.web.view_feed import ViewFeed

INITIAL_COMPARABLE_QUERY_COUNT = 30
INSIGHTS_INTERVAL_SECONDS = 2.0


class QueryFeed(ViewFeed):
    """Adds controls, downloads, the reasons why a query waits, and the views of another query to compare with."""

    def __init__(
        self,
        client: Client,
        query_id: str,
        publish: Publish,
        includes_hidden_plots: bool = False,
        shown_plots: dict[str, Plot] | None = None,
    ) -> None:
        super().__init__(client, query_id, publish, includes_hidden_plots, shown_plots=shown_plots)
        self._client = client
        self._overlay_feed: ViewFeed | None = None
        self._superseded_ids: list[str] | None = None
        self._may_control = False
        self._diagnosed_at = self._insights_due_at = 0.0
        self._inspected_sequence = -1  # Of the view when the insights were last requested.
        self._comparable_count = INITIAL_COMPARABLE_QUERY_COUNT

    def start(self) -> None:
        super().start()
        self._run_in_background("query listing", self._publish_queries, retry=True)

    def close(self) -> None:
        super().close()
        self.set_overlay(None)

    def publish_last_view(self) -> None:
        super().publish_last_view()
        if overlay_feed := self._overlay_feed:
            overlay_feed.publish_last_view()
        if self._view is not None:
            self._publish_message("ranges", _build_ranges_file(self._view))

    def _poll_cluster(self) -> None:
        super()._poll_cluster()
        view = self._view
        if view and not view.status.is_final and time.monotonic() > self._diagnosed_at + POLL_INTERVAL_SECONDS:
            self._diagnosed_at = time.monotonic()
            self._run_in_background("status request", lambda: self._publish_diagnostics(view), retry=True)
        if view:
            self._request_insights(view)

    def _request_insights(self, view: View) -> None:
        is_unchanged = view.sequence == self._inspected_sequence
        if not is_unchanged if view.status.is_final else time.monotonic() >= self._insights_due_at:
            self._inspected_sequence, self._insights_due_at = (
                view.sequence,
                time.monotonic() + INSIGHTS_INTERVAL_SECONDS,
            )
            self._run_in_background("profile request", lambda: self._publish_insights(is_unchanged), retry=True)

    def _publish_insights(self, is_delayed: bool = False) -> None:
        self._publish_message("insights", fetch_insights(self._get_query(), is_delayed))

    def _dispatch_command(self, command: Command) -> None:
        match command:
            case Subscribe():
                self.set_overlay(command.overlay_id)
                for feed in filter(None, [self, self._overlay_feed]):
                    feed.update_subscription(command)
            case ListMore():
                self._comparable_count *= 2
                self._run_in_background("query listing", self._publish_queries, retry=True)
            case Control("stop_superseded"):
                self._run_in_background("stop of earlier runs", self._stop_superseded_queries)
            case Control(action):
                self._run_in_background(action, lambda: getattr(self._get_query(), action)())
            case GetRanges() | ExportPdf():
                self._run_in_background("download", lambda: self._publish_download(command))

    def set_overlay(self, query_id: str | None) -> None:
        if self._overlay_feed is not None and self._overlay_feed.query_id != query_id:
            self._overlay_feed.close()
            self._overlay_feed = None
            self._set_error("overlay", "")
        if self._overlay_feed is None and query_id is not None:
            self._overlay_feed = ViewFeed(
                self._client, query_id, self._forward_overlay, self._includes_hidden_plots, self
            )
            self._overlay_feed.start()

    def _forward_overlay(self, topic: Topic, text: str) -> None:
        if topic == "view":
            self._publish("overlay", text)
        elif topic == "error":
            message = json.loads(text)
            self._set_error("overlay", message and f"Earlier query: {message}")

    def _list_superseded_ids(self) -> list[str]:
        """A run that the page compares with is still in use."""
        overlay_feed = self._overlay_feed
        return [item for item in self._superseded_ids or () if not overlay_feed or item != overlay_feed.query_id]

    def _stop_superseded_queries(self) -> None:
        for query_id in self._list_superseded_ids():
            self._client.get_query(query_id).stop()

    def _publish_queries(self) -> None:
        limit = self._comparable_count
        infos = self._client.fetch_query_listing(limit + 1).queries
        summaries = [
            summarize_query(info)
            for info in infos[:limit]
            if info.id != self.query_id and info.status not in (Status.CANCELLED, Status.FAILED)
        ]
        self._publish_message("queries", {"queries": summaries, "has_more": len(infos) > limit})

    def _publish_diagnostics(self, view: View) -> None:
        queue_position = None
        if self._superseded_ids != [] or view.status == Status.QUEUED:
            status = self._client.get_cluster_status()
            self._may_control = status.caller in (view.info.user, ADMIN_USER)
            self._superseded_ids = list_superseded_ids(view.info, status) if self._may_control else []
            queue_position = compute_queue_positions(status).get(self.query_id)
        message = {
            "queue_position": queue_position,
            "superseded_ids": self._list_superseded_ids(),
            "unreadable": summarize_ranges(self._get_query().list_unreadable_ranges()),
            "may_control": self._may_control,
        }
        self._publish_message("diagnostics", message)

    def _publish_download(self, command: GetRanges | ExportPdf) -> None:
        if isinstance(command, ExportPdf):
            file = {"name": command.name, "content": encode_pdf(command.scene)}
        else:
            file = _build_ranges_file(self._view or self._get_query().wait_for_view(outputs=[]))
        self._publish_message("download", file | {"viewer_id": command.viewer_id}, allow_repeat=True)


def _build_ranges_file(view: View) -> dict[str, Any]:
    content = encode_message(build_ranges_document(view)).encode()
    return {"name": f"{view.info.id}-view-{view.sequence}-ranges.json", "content": content, "sequence": view.sequence}
