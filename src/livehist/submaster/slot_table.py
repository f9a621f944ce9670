"""The packets that run or wait at each worker of a site."""

import math

from pyroaring import BitMap

from livehist.control.parent import Child
from livehist.scheduling.packet_size import MAX_PACKET_SECONDS
from livehist.submaster.site_job import Packet


class SlotTable:
    def __init__(self) -> None:
        self.idle_workers: dict[str, Child] = {}  # Those with a free slot.
        self._packets: dict[str, list[Packet]] = {}  # By worker, in the order in which they start.

    def add_worker(self, worker: Child) -> None:
        self._packets.setdefault(worker.name, [])

    def remove_worker(self, worker: Child) -> list[Packet]:
        self.idle_workers.pop(worker.name, None)
        return self._packets.pop(worker.name)

    def add_packet(self, worker: Child, packet: Packet, now: float) -> None:
        packets = self._packets[worker.name]
        packets.insert(worker.slot_count if packet.assignment.is_urgent else len(packets), packet)
        self.update_slots(worker, now)

    def remove_ended_packets(self, worker: Child) -> list[Packet]:
        """Remove and return the packets that the worker has received and no longer lists as working."""
        ended = []
        for packet in list(self._packets[worker.name]):
            job_report = worker.report.job_reports.get(packet.job.spec.id)
            working = BitMap() if job_report is None else job_report.working
            if packet.directive_sequence > worker.acknowledged_sequence or packet.chunks.issubset(working):
                continue
            if packet.assignment.is_provisional and packet.chunks.intersect(working):
                packet.chunks = packet.chunks & working
            else:
                self._packets[worker.name].remove(packet)
                ended.append(packet)
        return ended

    def update_slots(self, worker: Child, now: float) -> None:
        for packet in self._packets[worker.name][: worker.slot_count]:
            if packet.started_at is None:
                packet.started_at = now
        if self.count_free_slots(worker) > 0:
            self.idle_workers[worker.name] = worker
        else:
            self.idle_workers.pop(worker.name, None)

    def count_free_slots(self, worker: Child) -> int:
        """The result is negative if packets wait."""
        return worker.slot_count - len(self._packets[worker.name])

    def frees_slot_soon(self, worker: Child) -> bool:
        """Return whether a chunk ends at `worker` once per `MAX_PACKET_SECONDS`, even while its slowest packets run."""
        jobs = [packet.job for packet in self._packets[worker.name]]
        rates = sorted([math.inf if job.is_short else 1 / (job.times.median or math.inf) for job in jobs])
        return len(rates) < worker.slot_count or sum(rates[: worker.slot_count]) * MAX_PACKET_SECONDS > 1

    def list_packets(self) -> list[Packet]:
        return [packet for packets in self._packets.values() for packet in packets]

    def get_timed_packet(self, packet: Packet) -> Packet:
        """A packet that waits for a slot is as late as the oldest packet ahead of it."""
        return packet if packet.started_at is not None else self._packets[packet.worker][0]
