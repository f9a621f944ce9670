"""What a query's page shows about its exceptions, its profile and the workers that it waits for."""

from typing import Any

from livehist.client.query import Query
from livehist.model.profiles import SHOWN_ENTRY_COUNT


def fetch_insights(query: Query, is_delayed: bool) -> dict[str, Any]:
    """The last workers cost the leader a pass over all workers, so only a query that `is_delayed` asks for them."""
    profile = query.get_profile().select_costliest(SHOWN_ENTRY_COUNT)
    tables = {"Line": profile.lines, "Function": profile.functions, "Branch": profile.branches}
    last_workers = query.get_time_breakdown().last_workers if is_delayed else []
    return {
        "profile_seconds": profile.seconds,
        "profile_tables": [(title, list(table.items())) for title, table in tables.items() if table],
        "failures": [{"event_count": item.event_count, "traceback": item.traceback} for item in query.list_failures()],
        "awaited_workers": [worker for worker in last_workers if worker.is_running],
    }
