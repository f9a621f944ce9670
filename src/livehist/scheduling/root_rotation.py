"""Concentrates each job's grants on a few storage roots of a crowded site, so that packets stay large.

A sub-master's work grows with the pairs of a worker and a job that it holds. Among many jobs, each needs only a few
workers at a time. Its window then fills whole packets for those, instead of giving every worker a chunk or two.
"""

import math
from collections import Counter
from collections.abc import Mapping

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling import constants
from livehist.scheduling.job import PlannedJob

MAX_PAIR_COUNT = 1000
MIN_ROTATION_USER_COUNT = 5
MAX_LEAD_PACKETS = 2  # Per worker. No chunk advances further in index order, so live views stay representative.


def has_many_users(site: Child, user_count: int) -> bool:
    max_user_count = max(MIN_ROTATION_USER_COUNT, MAX_PAIR_COUNT / max(1, site.capacity.active_worker_count))
    return user_count > min(constants.SATURATED_JOB_COUNT, max_user_count)


class RootRotation:
    """All jobs of one site take its storage roots in one order, so that each root is supplied equally often.

    Turns go to the roots with the fewest chunks in unfinished turns, since a job waits for all chunks of its turn.
    """

    def __init__(self) -> None:
        self._grant_numbers: dict[str, int] = {}  # By root: that of its last packet.
        self._grant_count = 0
        self._turns: dict[PlannedJob, Counter[str]] = {}  # Each has its chunk counts by root.
        self._turn_loads = Counter[str]()  # Their sums.

    def end_turn(self, job: PlannedJob) -> None:
        if turn := self._turns.pop(job, None):
            self._turn_loads.subtract(turn)

    def select_chunks(
        self, job: PlannedJob, site: Child, chunks_by_root: Mapping[str, BitMap], assignable: BitMap, count: int
    ) -> BitMap:
        """Return about `count` of the `assignable` chunks, which `site` stores."""
        chunk_seconds = job.table.mean_weight * job.estimator.estimate.seconds_per_weight
        chunks_per_slot = math.ceil(constants.PACKET_SECONDS / chunk_seconds)
        roots = chunks_by_root.keys() & site.capacity.members_by_root.keys()
        packet_length = math.ceil(site.slot_count * chunks_per_slot / max(1, len(roots)))
        remaining, selected = assignable[: max(count, MAX_LEAD_PACKETS * site.slot_count * chunks_per_slot)], BitMap()
        min_length = min(packet_length, len(remaining) // max(1, len(roots)), count) // 2
        loads, turn = self._turn_loads if job.has_turn else {}, self._turns.setdefault(job, Counter())
        for root in sorted(roots, key=lambda root: (loads.get(root, 0), self._grant_numbers.get(root, 0), root)):
            if selected and count - len(selected) <= min_length:
                return selected
            if len(chunks := remaining & chunks_by_root[root]) > min_length:
                length = min(packet_length, count - len(selected) + min_length)
                selected |= (chunks := chunks[:length] if len(chunks) > length else chunks)
                remaining -= chunks
                if job.has_turn:
                    turn[root] += len(chunks)
                    self._turn_loads[root] += len(chunks)
                self._grant_numbers[root] = self._grant_count = self._grant_count + 1
        return selected | remaining[: count - len(selected)] if len(selected) < count else selected
