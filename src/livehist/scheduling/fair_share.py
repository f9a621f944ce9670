"""Per-user fair share of a site's slots, at packet granularity."""

from collections.abc import Iterable

AFFINITY_SECONDS = 5.0  # A worker keeps its job until the user is this far ahead, since each change costs a flush.
LOCALITY_SECONDS = 10.0  # A worker reads from another node only for a user who is this far behind.
SHORT_JOB_BONUS_SECONDS = 20.0
SHORT_JOB_SECONDS = 2.0  # A job with less slot time left than this is short.


class FairShare:
    """Stride scheduling: the user who has been charged the least slot time goes first."""

    def __init__(self) -> None:
        self._seconds_by_user: dict[str, float] = {}
        self._floor = 0.0

    def charge_user(self, user: str, slot_seconds: float) -> None:
        self._seconds_by_user[user] = self._seconds_by_user.get(user, self._floor) + slot_seconds

    def advance_floor(self, waiting_users: Iterable[str]) -> None:
        """Raise idle users to the level of the least served waiting one, so that idle time earns no credit."""
        charges = [self._seconds_by_user.get(user, self._floor) for user in waiting_users]
        self._floor = min(charges) if charges else max(self._seconds_by_user.values(), default=self._floor)
        self._seconds_by_user = {user: value for user, value in self._seconds_by_user.items() if value > self._floor}

    def compute_priority(self, user: str, remaining_seconds: float, has_affinity: bool, is_local: bool) -> float:
        """Return a job's priority on one worker; the lowest goes first."""
        return (
            self._seconds_by_user.get(user, self._floor)
            - SHORT_JOB_BONUS_SECONDS * (remaining_seconds < SHORT_JOB_SECONDS)
            - AFFINITY_SECONDS * has_affinity
            - LOCALITY_SECONDS * is_local
        )
