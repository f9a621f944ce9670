"""The storage roots of a site that cannot serve more, in any job. See journal/slow-holders.md."""

from collections.abc import Iterable, Mapping

from pyroaring import BitMap

CONGESTION_SECONDS = 20.0


class CongestedRoots:
    """Their readers have recently waited too long, or their worker is slow and their data popular.

    Each of their files has one reader in the site, which fetches it once for all queries. Any other reader would miss
    its cache, and wait in the same queue.
    """

    def __init__(self) -> None:
        self._deadlines: dict[str, float] = {}

    def add_roots(self, roots: Iterable[str], now: float) -> None:
        self._deadlines |= dict.fromkeys(roots, now + CONGESTION_SECONDS)

    def expire_roots(self, now: float) -> None:
        self._deadlines = {root: deadline for root, deadline in self._deadlines.items() if now < deadline}

    def list_roots(self) -> list[str]:
        return list(self._deadlines)


def unite_roots(chunks_by_root: Mapping[str, BitMap], roots: Iterable[str]) -> BitMap:
    return BitMap().union(*(chunks_by_root[root] for root in roots if root in chunks_by_root))
