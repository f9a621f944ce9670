"""The leader's log of the membership changes that affect where chunks can be read."""

import itertools
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.model.chunks import ChunkPlan
from livehist.model.members import Member

MAX_LOGGED_ROOTS = 1000


class MemberChange(NamedTuple):
    """`previous` is None if the member has attached to `site`, and `current` if it has left."""

    site: str
    previous: Member | None
    current: Member | None


def sum_slots_by_profile(sites: Iterable[Child]) -> Counter[str]:
    return sum((site.capacity.slots_by_profile for site in sites), Counter[str]())


class Locations(NamedTuple):
    """The fields of an `Availability` for a job without failures. Jobs share its bitmaps."""

    readable: BitMap
    local_by_site: dict[str, BitMap]
    reachable_replicas: frozenset[str]
    profile_error: str


class Topology:
    """`version` counts those changes. `sites` is the state machine's live table of attached sites."""

    def __init__(self, sites: Mapping[str, Child]) -> None:
        self.sites = sites
        self.version = 0
        # By plan: the `version` and the numeric profile for which its chunks were last located, and the result.
        self.locations = WeakKeyDictionary[ChunkPlan, tuple[int, str, Locations]]()
        self._roots: deque[str] = deque(maxlen=MAX_LOGGED_ROOTS)  # One for each of the latest versions.

    def count_workers(self) -> int:
        return sum(len(site.capacity.slots_by_worker) for site in self.sites.values())

    def record_root_change(self, root: str) -> None:
        """A site has gained or lost its last server of `root`."""
        self.version += 1
        self._roots.append(root)

    def record_site_change(self) -> None:
        """A site has gained its first slot of a numeric profile or lost its last, which affects every chunk."""
        self.version += 1
        self._roots.clear()

    def list_changed_roots(self, version: int | None) -> list[str] | None:
        """Return the roots that have changed since `version`, or None if any may have."""
        if version is None or (count := self.version - version) > len(self._roots):
            return None
        return list(itertools.islice(reversed(self._roots), count))
