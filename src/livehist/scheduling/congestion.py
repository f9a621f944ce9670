"""The storage roots whose readers have recently waited too long, in any job. See journal/slow-holders.md."""

from collections.abc import Iterable, Mapping

from pyroaring import BitMap

CONGESTION_SECONDS = 20.0


class CongestedRoots:
    """Such a root cannot serve more, so only its replicas and its partners in the site may take its chunks.

    Those partners fetch each file once for all queries. Any other reader would miss its cache, and wait in that queue.
    """

    def __init__(self) -> None:
        self._deadlines: dict[str, float] = {}

    def record_waiting(
        self, waiting: BitMap, roots: Iterable[str], chunks_by_root: Mapping[str, BitMap], now: float
    ) -> None:
        """`waiting` are chunks at a site that has the `roots`."""
        for root in roots if waiting else ():
            if root in chunks_by_root and waiting.intersect(chunks_by_root[root]):
                self._deadlines[root] = now + CONGESTION_SECONDS

    def select_chunks(self, chunks_by_root: Mapping[str, BitMap], now: float) -> BitMap:
        self._deadlines = {root: deadline for root, deadline in self._deadlines.items() if now < deadline}
        return BitMap().union(*(chunks_by_root[root] for root in self._deadlines if root in chunks_by_root))
