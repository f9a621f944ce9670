"""What a page shows about a query apart from its outputs."""

import time
from collections import deque
from typing import Any

from livehist.model.client_messages import ClusterStatus
from livehist.model.queries import QueryInfo, Status
from livehist.model.timeline import Timeline, compute_running_seconds
from livehist.model.view import MissingRange, View

MAX_SHOWN_MISSING_RANGE_COUNT = 100
RATE_WINDOW_VIEW_COUNT = 10
STALL_TIMEOUT_SECONDS = 10.0


class RateEstimator:
    """Estimates events per second from the latest views of a running query, or the timeline of an ended one."""

    def __init__(self) -> None:
        self._recent_infos: deque[QueryInfo] = deque(maxlen=RATE_WINDOW_VIEW_COUNT)

    def update_rate(self, info: QueryInfo, timeline: Timeline) -> float | None:
        if info.status != Status.RUNNING:
            self._recent_infos.clear()
        elif not self._recent_infos or info.sequence > self._recent_infos[-1].sequence:
            self._recent_infos.append(info)
        if info.status.is_final:
            seconds, event_count = compute_running_seconds(timeline), info.event_count
        else:
            oldest = self._recent_infos[0] if self._recent_infos else info
            seconds, event_count = info.committed_at - oldest.committed_at, info.event_count - oldest.event_count
        return event_count / seconds if seconds > 0 else None


def compute_queue_positions(status: ClusterStatus) -> dict[str, int]:
    """Return the position, from 1, of each queued query by ID."""
    queued_ids = [info.id for info in status.queries if info.status == Status.QUEUED]
    return {query_id: position for position, query_id in enumerate(queued_ids, start=1)}


def summarize_query(info: QueryInfo, queue_position: int | None = None) -> dict[str, Any]:
    names = ("id", "name", "user", "status", "sequence", "submitted_at", "event_count", "total_event_count")
    return {name: getattr(info, name) for name in names} | {
        "queue_position": queue_position,
        "expires_at": info.expires_at,
        "source": info.source,
        "dataset_names": [dataset.name for dataset in info.datasets],
    }


def summarize_ranges(ranges: list[MissingRange]) -> dict[str, Any]:
    return {
        "event_count": sum(missing.stop - missing.start for missing in ranges),
        "range_count": len(ranges),
        "ranges": ranges[:MAX_SHOWN_MISSING_RANGE_COUNT],
    }


def list_superseded_ids(info: QueryInfo, status: ClusterStatus) -> list[str]:
    """Return the active queries with the name and data sets of `info` from earlier runs of its cell or command."""

    def get_key(query: QueryInfo) -> tuple[str, ...]:
        return query.user, query.submitter.program, query.name, *sorted(dataset.name for dataset in query.datasets)

    earlier = (item for item in status.queries if item.submitted_at < info.submitted_at and item.submitter.program)
    return [item.id for item in earlier if get_key(item) == get_key(info) and item.submitter.run != info.submitter.run]


def summarize_view(view: View, events_per_second: float | None) -> dict[str, Any]:
    info = view.info
    return summarize_query(info) | {
        "unavailable_timeout": info.options.unavailable_timeout,
        "is_final": info.status.is_final,
        "error": info.error,
        "is_mixed": info.is_mixed,
        "reused_event_count": info.reused_event_count,
        "events_per_second": events_per_second,
        "elapsed_seconds": max(0.0, info.committed_at - info.submitted_at),
        "age_seconds": max(0.0, time.time() - info.committed_at),
        "stall_timeout": max(STALL_TIMEOUT_SECONDS, 2 * info.options.view_interval),
        "datasets": [(name, view.event_counts_by_dataset[name][0], size) for name, size in view.opened_sizes.items()],
        "unopened_file_count": info.unopened_file_count,
        "sites": sorted(info.event_count_by_site.items()),
        "missing": summarize_ranges(view.missing),
    }


def build_ranges_document(view: View) -> dict[str, Any]:
    return {
        "format_version": 1,
        "query_id": view.info.id,
        "sequence": view.sequence,
        "status": view.status,
        "event_count": view.event_count,
        "total_event_count": view.total_event_count,
        "event_count_by_site": view.info.event_count_by_site,
        "coverage": [event_range._asdict() for event_range in view.coverage],
        "missing": [missing._asdict() for missing in view.missing],
    }
