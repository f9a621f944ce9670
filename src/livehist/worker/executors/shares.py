"""The one rule by which users share a worker's memory, scratch space and descriptors."""

import enum
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Protocol


class Termination(enum.Enum):
    OVERSIZED = enum.auto()  # The running chunk does not fit even alone.
    EVICTED = enum.auto()  # The node needs the memory. No chunk is at fault.


class ActiveExecutor(Protocol):
    def measure_memory(self) -> int: ...

    def terminate(self, termination: Termination) -> None: ...


@dataclass(eq=False)
class Reservation:
    """The memory of one run, across its evictions. `executor` is None until one has been started."""

    expected_bytes: int = 0
    user: str = ""
    is_suspended: bool = False
    used_bytes: int = 0
    peak_bytes: int = 0
    eviction_count: int = 0
    unexplained_eviction_count: int = 0  # Those that no other query caused.
    executor: ActiveExecutor | None = None


def sum_by_user(usage_by_holder: Mapping[Reservation, int]) -> Counter[str]:
    usage_by_user: Counter[str] = Counter()
    for holder, usage in usage_by_holder.items():
        usage_by_user[holder.user] += usage
    return usage_by_user


def select_victim(usage_by_holder: Mapping[Reservation, int]) -> Reservation:
    """Return the largest holder of the user who holds the most. A suspended one counts twice within its user.

    Each eviction halves what a holder's own usage counts against it, so that every run eventually finishes.
    """
    usage_by_user = sum_by_user(usage_by_holder)
    weights = {holder: usage / 2**holder.eviction_count for holder, usage in usage_by_holder.items()}
    user = max(weights, key=lambda holder: usage_by_user[holder.user] - usage_by_holder[holder] + weights[holder]).user
    holders = (holder for holder in weights if holder.user == user)
    return max(holders, key=lambda holder: weights[holder] * (1 + holder.is_suspended))
