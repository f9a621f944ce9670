"""A parent's record of where the chunks of one job are. The master and the sub-master use the same one."""

from collections.abc import Callable
from dataclasses import dataclass, field

from pyroaring import BitMap

from livehist.model.job_reports import JobReport
from livehist.model.subchunks import Division, find_division, select_subchunks
from livehist.outputs.partial import are_disjoint


@dataclass(slots=True)
class Holder:
    """One child's part of a job.

    `unconfirmed` has (directive sequence, chunks) of the assignments that the child has not acknowledged.
    `yielded` chunks are finished, but another holder may claim them.
    """

    reported: JobReport = field(default_factory=JobReport)
    held: BitMap = field(default_factory=BitMap)
    claimed: BitMap = field(default_factory=BitMap)
    delivered: BitMap = field(default_factory=BitMap)
    yielded: BitMap = field(default_factory=BitMap)
    unconfirmed: list[tuple[int, BitMap]] = field(default_factory=list)


class Ledger:
    """Keeps `pending` equal to `owned` - `received` - the chunks of every holder.

    `owned` are the unsaved chunks that this node is responsible for, and `received` those whose outputs it has.
    Several holders may work on a chunk, but only one can claim it. When a child reports subchunks of an unclaimed
    chunk, they replace it in `owned`, which thus never has an event twice. `on_division` is called before that.
    """

    def __init__(self, on_division: Callable[[Division], None] = lambda _: None) -> None:
        self._on_division = on_division
        self.owned = BitMap()
        self.pending = BitMap()
        self.claimed = BitMap()
        self.received = BitMap()
        self.duplicated = BitMap()
        self.holders: dict[str, Holder] = {}
        self._holders_to_notify: dict[str, None] = {}

    def add_chunks(self, chunks: BitMap) -> None:
        added = chunks - self.owned
        self.owned |= added
        self._requeue(added)

    def remove_chunks(self, chunks: BitMap) -> None:
        """Give up `chunks`, because they are saved or another node is now responsible for them."""
        if held := (chunks & self.owned) - self.received - self.pending:
            self.notify_holders(held)
            for holder in self.holders.values():
                holder.claimed -= held
        for bitmap in (self.owned, self.pending, self.claimed, self.received, self.duplicated):
            bitmap.difference_update(chunks)

    def adopt_subchunks(self, chunks: BitMap) -> None:
        """Divide the unclaimed chunks of which `chunks` has subchunks. Any other holder of those loses them."""
        if not (unknown := select_subchunks(chunks) - self.owned):
            return
        if (division := find_division(self.owned - self.claimed - self.received, unknown)).divided:
            self._on_division(division)
            self.remove_chunks(division.divided)
            self.add_chunks(division.subchunks)

    def assign_chunks(self, name: str, chunks: BitMap, directive_sequence: int) -> None:
        holder = self._get_holder(name)
        holder.unconfirmed.append((directive_sequence, chunks))
        self._hold_chunks(holder, holder.held | chunks)

    def reconcile(self, name: str, job_report: JobReport, acknowledged_sequence: int) -> None:
        """Replace what `name` holds by its report, decide its claims, and requeue what it no longer holds."""
        holder = self._get_holder(name)
        previous, holder.reported = holder.reported, job_report
        is_only_working = not (holder.unconfirmed or holder.delivered or job_report.finished or previous.finished)
        if is_only_working and holder.held and job_report.working == holder.held:
            return
        holder.unconfirmed = [item for item in holder.unconfirmed if item[0] > acknowledged_sequence]
        holder.delivered &= self.received
        holder.yielded &= job_report.finished
        self.adopt_subchunks(held := job_report.working | job_report.finished)
        for _, chunks in holder.unconfirmed:
            held |= chunks
        self._hold_chunks(holder, held)
        self._update_claims(holder)
        if not held:
            del self.holders[name]

    def remove_holder(self, name: str) -> None:
        if holder := self.holders.pop(name, None):
            self.claimed -= holder.claimed
            self._requeue(holder.held)

    def yield_claims(self, name: str) -> BitMap:
        """Let other holders claim the chunks that `name` has claimed, and return them."""
        holder = self.holders[name]
        chunks, holder.claimed = holder.claimed, BitMap()
        holder.yielded |= chunks
        self.claimed -= chunks
        return chunks

    def accept_delivery(self, name: str, coverage: BitMap) -> bool:
        """Decide whether a partial from `name` may be merged. One that overlaps anything is rejected whole."""
        self.adopt_subchunks(coverage)  # The partial may overtake the report.
        holder = self.holders.get(name) or Holder()
        excluded = (coverage - self.owned) | self.received | (self.claimed - holder.claimed)
        if not coverage or not are_disjoint(coverage, excluded):
            return False
        self.received |= coverage
        holder.delivered |= coverage
        for bitmap in (self.pending, self.claimed, holder.claimed):
            bitmap.difference_update(coverage)
        self.notify_holders(coverage & self.duplicated)
        return True

    def compute_undelivered(self) -> BitMap:
        """Return the finished chunks whose outputs have not arrived, including those whose claim is undecided."""
        finished = self.claimed.union(self.claimed, *(holder.reported.finished for holder in self.holders.values()))
        return (finished & self.owned) - self.received

    def compute_revoked(self, holder: Holder) -> BitMap:
        """Return the chunks of `holder` that can no longer be accepted from it."""
        unclaimed = holder.held - holder.claimed
        if unclaimed.issubset(self.owned) and not (
            unclaimed.intersect(self.claimed) or unclaimed.intersect(self.received)
        ):
            return BitMap()
        return (unclaimed - self.owned) | (unclaimed & self.claimed) | ((unclaimed & self.received) - holder.delivered)

    def take_holders_to_notify(self) -> list[str]:
        """Return the holders that may have lost chunks since the last call."""
        names, self._holders_to_notify = list(self._holders_to_notify), {}
        return names

    def _get_holder(self, name: str) -> Holder:
        if name not in self.holders:
            self.holders[name] = Holder()
        return self.holders[name]

    def _hold_chunks(self, holder: Holder, held: BitMap) -> None:
        added, released = held - holder.held, holder.held - held
        holder.held = held
        if added:
            self.duplicated |= (added & self.owned) - self.pending
            self.pending -= added
        if released:
            self._requeue(released)

    def _update_claims(self, holder: Holder) -> None:
        finished = holder.reported.finished
        claimed = finished & holder.claimed
        requested = (finished & self.owned) - claimed - holder.delivered - holder.yielded
        # A child that lost one chunk drops every chunk merged with it, so its other claims wait for its next report.
        if requested and are_disjoint(requested, self.claimed) and are_disjoint(requested, self.received):
            claimed |= requested
            self.notify_holders(requested & self.duplicated)
        if claimed != holder.claimed:
            self.claimed -= holder.claimed
            self.claimed |= claimed
            holder.claimed = claimed

    def _requeue(self, chunks: BitMap) -> None:
        chunks = (chunks & self.owned) - self.received
        for holder in self.holders.values():
            if not chunks:
                return
            chunks -= holder.held
        self.pending |= chunks
        self.duplicated -= chunks

    def notify_holders(self, chunks: BitMap) -> None:
        if chunks:
            names = (name for name, holder in self.holders.items() if holder.held.intersect(chunks))
            self._holders_to_notify.update(dict.fromkeys(names))
