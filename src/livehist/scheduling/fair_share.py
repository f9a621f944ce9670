"""Per-user fair share of a site's slots, at packet granularity.

Credits and bonuses are seconds of one user's fair share: a user with a share of 4 slots uses 4 slot-seconds in each.
"""

import statistics
from collections.abc import Collection

MAX_CREDIT_SECONDS = 8.0  # What a user can save up while idle, as between two queries.


class FairShare:
    """Stride scheduling: the user who has been charged the least slot time goes first."""

    def __init__(self) -> None:
        self._seconds_by_user: dict[str, float] = {}
        self._floor = 0.0
        self.slots_per_user = 1.0

    def charge_user(self, user: str, slot_seconds: float) -> None:
        self._seconds_by_user[user] = self._seconds_by_user.get(user, self._floor) + slot_seconds

    def update_users(self, waiting_users: Collection[str], slot_count: int) -> None:
        """Limit every user's credit, relative to the median waiting user."""
        if not waiting_users:
            self._seconds_by_user.clear()
            return
        self.slots_per_user = max(1.0, slot_count / len(waiting_users))
        median = statistics.median_low(self._seconds_by_user.get(user, self._floor) for user in waiting_users)
        max_credit = MAX_CREDIT_SECONDS * slot_count / (len(waiting_users) + 1)
        self._floor = max(self._floor, median - max_credit)
        self._seconds_by_user = {user: value for user, value in self._seconds_by_user.items() if value > self._floor}

    def is_within_share(self, user: str, bonus_seconds: float) -> bool:
        return self.compute_priority(user, MAX_CREDIT_SECONDS + bonus_seconds) <= self._floor

    def compute_priority(self, user: str, bonus_seconds: float) -> float:
        """Return the priority of one of the user's jobs; the lowest goes first."""
        return self._seconds_by_user.get(user, self._floor) - bonus_seconds * self.slots_per_user
