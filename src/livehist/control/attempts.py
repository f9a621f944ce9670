"""A job's failed attempts, by cause and child. The retry rules of the leader and of a site are queries of this table."""

import enum
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from pyroaring import BitMap

Cause = enum.Enum("Cause", "START CRASH RELAY")  # The leader uses a replica as the cause of a failed read.


@dataclass(slots=True)
class Attempts:
    """`chunks` have failed, `counts` times each. The child must not get the `excluded` ones now."""

    chunks: BitMap = field(default_factory=BitMap)
    excluded: BitMap = field(default_factory=BitMap)
    counts: Counter[int] = field(default_factory=Counter)
    first_at: float = math.inf
    last_at: float = -math.inf


class AttemptTable(defaultdict[Cause | str, defaultdict[str, Attempts]]):
    def __init__(self) -> None:
        super().__init__(lambda: defaultdict(Attempts))

    def record_failure(self, cause: Cause | str, child: str, now: float) -> Attempts:
        attempts = self[cause][child]
        attempts.first_at, attempts.last_at = min(attempts.first_at, now), now
        return attempts

    def list_failed(self, cause: Cause, since: float) -> set[str]:
        return {child for child, attempts in self[cause].items() if attempts.last_at >= since}
