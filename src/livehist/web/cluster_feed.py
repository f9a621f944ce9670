"""The back end of the cluster page."""

from typing import Any

from livehist.client.client import Client
from livehist.web.feed import POLL_INTERVAL_SECONDS, Feed
from livehist.web.protocol import Publish
from livehist.web.summaries import compute_queue_positions, summarize_query


class ClusterFeed(Feed):
    def __init__(self, client: Client, publish: Publish) -> None:
        super().__init__(publish)
        self._client = client
        self._workers: dict[str, dict[str, Any]] = {}  # By name, including those that have left.

    def _poll_cluster(self) -> None:
        status, listing = self._client.get_cluster_status(), self._client.fetch_query_listing()
        positions = compute_queue_positions(status)
        self._workers = {name: worker | {"is_reachable": False} for name, worker in self._workers.items()} | {
            name: {"name": name, "site": site.name, "slot_count": slot_count, "is_reachable": True}
            for site in status.sites
            for name, slot_count in site.slots_by_worker.items()
        }
        message = {
            "leader": status.leader,
            "term": status.term,
            "sites": status.sites,
            "workers": list(self._workers.values()),
            "active_queries": [summarize_query(info, positions.get(info.id)) for info in status.queries],
            "ended_queries": [summarize_query(info) for info in listing.queries if info.status.is_final],
            "unreadable_count": listing.unreadable_count,
        }
        self._publish_message("cluster", message)
        self._closed.wait(POLL_INTERVAL_SECONDS)
