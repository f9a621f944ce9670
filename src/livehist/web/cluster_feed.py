"""The back end of the cluster page."""

from collections import Counter
from typing import Any

from cachetools import TTLCache, cached

from livehist.client.client import Client
from livehist.model.client_messages import ClusterStatus, Queries
from livehist.model.queries import QueryInfo
from livehist.model.time_breakdown import MachineUsage
from livehist.web.feed import POLL_INTERVAL_SECONDS, Feed
from livehist.web.protocol import Command, ListMore, Publish, Search
from livehist.web.summaries import compute_queue_positions, summarize_query

SEARCH_INTERVAL_SECONDS = 10.0  # A search or a long listing can read the whole archive.
INITIAL_QUERY_COUNT = 100
USAGE_INTERVAL_SECONDS = 3.0


class ClusterFeed(Feed):
    def __init__(self, client: Client, publish: Publish) -> None:
        super().__init__(publish)
        self._client = client
        self._search = ""
        self._limit = INITIAL_QUERY_COUNT
        self._get_usage = cached(TTLCache(1, USAGE_INTERVAL_SECONDS))(lambda: client.get_worker_usage())
        self._attached_workers: set[str] = set()
        self._loss_counts = Counter[str]()  # By worker, since the page was opened.
        self._listing_cache: TTLCache[object, Queries] = TTLCache(1, SEARCH_INTERVAL_SECONDS)

    def _dispatch_command(self, command: Command) -> None:
        if isinstance(command, Search):
            self._search = command.text.strip()
        elif isinstance(command, ListMore):
            self._limit *= 2
        else:
            super()._dispatch_command(command)

    def _search_queries(
        self, search: str, limit: int, active_infos: list[QueryInfo], recent_infos: list[QueryInfo]
    ) -> Queries:
        """Reuse the last listing until a query that `search` matches starts, is resumed or ends."""
        ended_infos = (info for info in recent_infos if info.status.is_final and info.matches_search(search))
        active_ids = frozenset(info.id for info in active_infos if info.matches_search(search))
        key = search, limit, active_ids, frozenset((info.id, info.sequence) for info in ended_infos)
        listing = self._listing_cache.get(key)
        if listing is None or any(not info.status.is_final and info.id not in active_ids for info in listing.queries):
            listing = self._listing_cache[key] = self._client.fetch_query_listing(limit + 1, search)
        return listing

    def _describe_workers(self, status: ClusterStatus) -> list[dict[str, Any]]:
        self._loss_counts.update(
            name for site in status.sites for name in site.lost_workers if name in self._attached_workers
        )
        self._attached_workers = {name for site in status.sites for name in site.slots_by_worker}
        usage_by_worker = self._get_usage()
        return [
            {
                "name": name,
                "site": site.name,
                "slot_count": site.slots_by_worker.get(name, 0),
                "is_reachable": name in site.slots_by_worker,
                "loss_count": self._loss_counts[name],
                "usage": usage_by_worker.get(name, MachineUsage()),
            }
            for site in status.sites
            for name in (*site.slots_by_worker, *site.lost_workers)
        ]

    def _poll_cluster(self) -> None:
        status, search, limit = self._client.get_cluster_status(), self._search, self._limit
        listing = self._client.fetch_query_listing(INITIAL_QUERY_COUNT + 1)
        if search or limit > INITIAL_QUERY_COUNT:
            listing = self._search_queries(search, limit, status.queries, listing.queries)
        active_ids = {info.id for info in status.queries}
        positions = compute_queue_positions(status)
        message = {
            "leader": status.leader,
            "term": status.term,
            "sites": status.sites,
            "workers": self._describe_workers(status),
            "active_queries": [
                summarize_query(info, positions.get(info.id)) for info in status.queries if info.matches_search(search)
            ],
            "ended_queries": [
                summarize_query(info)
                for info in listing.queries[:limit]
                if info.status.is_final and info.id not in active_ids
            ],
            "has_more": len(listing.queries) > limit,
            "unreadable_count": listing.unreadable_count,
        }
        self._publish_message("cluster", message)
        self._closed.wait(POLL_INTERVAL_SECONDS)
