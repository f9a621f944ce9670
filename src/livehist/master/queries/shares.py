"""Each user's share of the masters' disks and of the leader's memory. See journal/shares-and-reserves.md."""

from collections import Counter

# A user may hold this multiple of what remains free: alone 80% of a resource, and N users leave 1 / (1 + 4 N) of it.
MAX_USED_TO_FREE_RATIO = 4


def is_within_share(used_bytes: float, free_bytes: float) -> bool:
    return used_bytes < MAX_USED_TO_FREE_RATIO * free_bytes


def compute_free_bytes(limit_bytes: int, bytes_by_user: Counter[str]) -> float:
    """A user whose queries have outgrown the largest possible share after their admission does not block the others."""
    max_share_bytes = limit_bytes * MAX_USED_TO_FREE_RATIO / (1 + MAX_USED_TO_FREE_RATIO)
    return limit_bytes - sum(min(byte_count, max_share_bytes) for byte_count in bytes_by_user.values())
