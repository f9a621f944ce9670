"""Decides whether a skim's saved chunk ran again because all copies of its file were lost, which P2 allows.

The evidence is the output of `copy_log` on every node, and the ranks in the workers' execution logs.
"""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

from benchmarks.full_size.saved_ranges import get_shown_time
from livehist.model.derived import format_rank, parse_rank

CLOCK_ERROR_SECONDS = 0.1


class Copy(NamedTuple):
    name: str
    node: str
    stored_at: float
    deleted_at: float


class Explanation(NamedTuple):
    """`holders` had a copy when a view first showed the chunk. `live_holders` had one before the call, and survived."""

    holders: list[str]
    live_holders: list[str]

    @property
    def is_allowed(self):
        return len(self.holders) > 1 and not self.live_holders


class SavedCopies:
    """`calls` and `copy_records` are those of one query. `dead_nodes` are the names of the nodes that were killed."""

    def __init__(self, shown_times, calls, copy_records, dead_nodes):
        self._shown_times, self._dead_nodes = shown_times, set(dead_nodes)
        self._calls_by_file = defaultdict(list)
        for call in calls:
            self._calls_by_file[call["file"]].append(call)
        events_by_copy = defaultdict(dict)
        for record in copy_records:
            events_by_copy[f"{record['query_id']}/{record['name']}", record["node"]] |= record
        self._copies_by_rank = defaultdict(list)
        for (name, node), events in events_by_copy.items():
            copy = Copy(name, node, events.get("stored", -math.inf), events.get("deleted", math.inf))
            self._copies_by_rank[parse_rank(name)].append(copy)

    def _list_copies(self, call):
        """Return the copies of the files of all attempts at the events of `call`."""
        others = self._calls_by_file[call["file"]]
        ranks = {other["rank"] for other in others if other["start"] < call["stop"] and call["start"] < other["stop"]}
        return [copy for rank in ranks for copy in self._copies_by_rank[format_rank(call["query_id"], rank)]]

    def _list_holders(self, call):
        """Return the nodes that had the best replicated attempt when a view first showed `call`'s events."""
        shown_at = get_shown_time(self._shown_times, call)
        nodes_by_name = defaultdict(list)
        for copy in self._list_copies(call):
            if copy.stored_at <= shown_at + CLOCK_ERROR_SECONDS and shown_at < copy.deleted_at:
                nodes_by_name[copy.name].append(copy.node)
        return sorted(max(nodes_by_name.values(), key=len, default=[]))

    def explain_call(self, call):
        """A copy that a live node has deleted counts against the call. One that was written again later does not."""
        shown_at, copies = get_shown_time(self._shown_times, call), self._list_copies(call)
        names = {copy.name for copy in copies if copy.stored_at <= shown_at + CLOCK_ERROR_SECONDS}
        nodes = {copy.node for copy in copies if copy.name in names and copy.stored_at < call["time"]}
        return Explanation(self._list_holders(call), sorted(nodes - self._dead_nodes))

    def count_holders(self):
        """Count the shown chunks by their number of holders, and by how many of those survived."""
        calls = {call["rank"]: call for calls in self._calls_by_file.values() for call in calls}.values()
        shown_calls = (call for call in calls if math.isfinite(get_shown_time(self._shown_times, call)))
        return Counter(
            (len(nodes), len(set(nodes) - self._dead_nodes)) for nodes in map(self._list_holders, shown_calls)
        )
