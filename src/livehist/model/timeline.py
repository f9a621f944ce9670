"""The timeline of a query: (seconds since submission, event) pairs."""

import itertools

MAX_TIMELINE_EVENTS = 100

Timeline = list[tuple[float, str]]


def compute_running_seconds(timeline: Timeline) -> float:
    """Return how long an ended query ran, without its time queued or stopped, or 0 if `timeline` is truncated."""
    if len(timeline) >= MAX_TIMELINE_EVENTS:
        return 0.0
    changes = [(seconds, text) for seconds, text in timeline if text.startswith("status ")]
    # A query that is admitted at its submission has no event for its first status.
    if changes and any(text == "first batch received" and seconds <= changes[0][0] for seconds, text in timeline):
        changes.insert(0, (0.0, "status running"))
    return sum(stop - start for (start, text), (stop, _) in itertools.pairwise(changes) if text == "status running")
