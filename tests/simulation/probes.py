"""Counters on rare paths of the production code, which show that the seeds reach them."""

import asyncio
import functools
from unittest.mock import patch

from livehist.control.ledger import Ledger
from livehist.control.merge_buffer import MergeBuffer
from livehist.master.epochs import FlushSchedule
from livehist.master.machine import MasterMachine
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.scheduling.deliveries import DeliveryTimes
from livehist.scheduling.placement import Placement
from livehist.scheduling.planner import Planner
from livehist.scheduling.slots import SlotScheduler
from livehist.storage.blobs import replica_reads
from livehist.storage.blobs.maintenance import BlobMaintenance
from livehist.storage.metadata.election import Election
from livehist.submaster.machine import SubmasterMachine
from livehist.submaster.output_collector import OutputCollector
from livehist.submaster.packetizer import Packetizer
from livehist.submaster.rounds import PeerGroups
from livehist.submaster.site_flush import SiteFlush
from livehist.worker.machine import WorkerMachine
from livehist.worker.output_machine import OutputMachine


def _accept_any(result):
    return True


def _is_false(result):
    return not result


# The owner and name of a function, and a predicate on its result.
PROBES = {
    "batch rejected by the master": (MasterMachine, "accept_delivery", _is_false),
    "partial rejected by a sub-master": (SubmasterMachine, "receive_partial", _is_false),
    "partial taken from a report": (Packetizer, "take_attachment", bool),
    "batch recovered from the log": (SubmasterMachine, "recover_batch", _accept_any),
    "batch kept in memory on a full disk": (SubmasterMachine, "fail_logging", _accept_any),
    "schema mismatch at a sub-master": (SubmasterMachine, "fail_merge", _accept_any),
    "schema mismatch at a worker": (OutputMachine, "fail_merge", _accept_any),
    "merged partial discarded": (MergeBuffer, "discard_overlapping", bool),
    "worker returned from another site": (WorkerMachine, "receive_probe_reply", _accept_any),
    "overdue chunks duplicated": (Planner, "plan_job", lambda stragglers: bool(stragglers.duplicates)),
    "chunks moved to another child": (Placement, "_move_chunks", bool),
    "chunks removed from a worker's queue": (ChunkQueue, "remove_queued_chunks", bool),
    "run truncated": (ChunkQueue, "return_chunks", _accept_any),
    "run suspended": (SlotScheduler, "_suspend_run", _accept_any),
    "new leader term": (Election, "_begin_term", lambda store: store.term > 1),
    "blob read from another master": (replica_reads, "_fetch_blob", _accept_any),
    "blob copied again": (BlobMaintenance, "_copy_blob", _accept_any),
}
# Masters and sub-masters share this code, so each role is counted separately.
PLANNER_LABELS = ("overdue chunks duplicated", "chunks moved to another child")
ROUND_PROBES = {
    "round started": (OutputCollector, "take_rounds", bool),
    "finished workers collected early": (SiteFlush, "_select_early_workers", bool),
    "partial frozen": (MergeBuffer, "start_last_merge", bool),
    "round accepted": (SubmasterMachine, "finish_round", bool),
    "round aborted": (OutputCollector, "abort_round", bool),
    "sum of an aborted round rejected": (OutputCollector, "accept_round", _is_false),
    "contribution lost or revoked": (OutputCollector, "_has_claims", _is_false),
    "frozen partial returned to the buffer": (MergeBuffer, "add_buffer", _accept_any),
    "unreachable worker excluded from a round": (PeerGroups, "is_excluded", bool),
    "epoch announced": (FlushSchedule, "start_epoch", _accept_any),
}
STALL_PROBES = {
    "claims yielded": (Ledger, "yield_claims", bool),
    "stalled outputs recomputed": (DeliveryTimes, "find_stalled_outputs", bool),
}
_RARE_PROBES = {"rounds disabled for a job": (OutputCollector, "disable_rounds", _accept_any)}


def build_probe_patches(world):
    """Each probe is also a step, at which a scenario can interrupt the host."""

    def wrap_function(label, function, predicate):
        @functools.wraps(function)
        def count_call(*arguments, **options):
            result = function(*arguments, **options)
            if predicate(result):
                host = world.hosts[asyncio.get_running_loop().name]
                world.counts[label] += 1
                if label in PLANNER_LABELS:
                    world.counts[f"{label} by a {host.role}"] += 1
                world.reach_step(label, host)
            return result

        return count_call

    return [
        patch.object(owner, name, wrap_function(label, getattr(owner, name), predicate))
        for label, (owner, name, predicate) in (PROBES | ROUND_PROBES | STALL_PROBES | _RARE_PROBES).items()
    ]
