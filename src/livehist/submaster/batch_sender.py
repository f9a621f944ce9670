"""Logs a sub-master's batches and delivers them to the leader, part by part."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from livehist import metrics
from livehist.control.commands import Merge
from livehist.control.relay import isolate_merge_errors
from livehist.errors import InvalidRequestError, LivehistError
from livehist.merging.handles import EncodedPartial, Part, PartialHandle
from livehist.merging.interface import PartialLostError
from livehist.merging.part_stream import PartStream
from livehist.merging.store import ResultStore
from livehist.merging.transfer import deliver_partial
from livehist.model.codec import Buffer
from livehist.model.node_messages import DeliverPartial, FlushReason, PartialSummary, Receipt
from livehist.storage.interface import BlobStore
from livehist.submaster.machine import SubmasterMachine
from livehist.submaster.outbox import Batch, parse_job_id
from livehist.tasks import TaskSet, get_time, map_bounded, run_all
from livehist.transport.interface import Network

MAX_CONCURRENT_WRITES = 4  # Of one batch.
SEAL_TIMEOUT_SECONDS = 1.0  # For a predicted batch whose partials have all been accepted.
_PART_SEPARATOR = "+"  # The first part has the name of its batch, and the others add this and their index.

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Draft:
    """The sum of `partials`. Until `seal` has the merge that it stands for, `batch` is only predicted."""

    batch: Batch
    partials: list[PartialHandle]
    seal: asyncio.Future[Merge[PartialHandle]] = field(default_factory=asyncio.Future)
    writes: list[asyncio.Task[None]] = field(default_factory=list)


class BatchSender:
    """`execute_commands` is called after every input to `machine`."""

    def __init__(
        self,
        machine: SubmasterMachine,
        network: Network,
        log: BlobStore,
        results: ResultStore,
        tasks: TaskSet,
        execute_commands: Callable[[], None],
    ) -> None:
        self._machine = machine
        self._network = network
        self._log = log
        self._results = results
        self._tasks = tasks
        self._execute_commands = execute_commands
        self._part_names: dict[str, list[str]] = {}  # By batch, of those that have several parts in the log.
        self._predictions: dict[str, _Draft] = {}  # By job ID.
        self._deliveries: dict[asyncio.Timeout, str] = {}  # The master address of each running delivery.

    async def recover_batches(self) -> None:
        for name in sorted(await self._log.list_names(), key=lambda name: (len(name), name)):
            self._part_names.setdefault(name.partition(_PART_SEPARATOR)[0], []).append(name)
        for name in sorted(self._part_names):
            try:
                contents = await self._read_batch(name)
                partial = await self._results.decode(parse_job_id(name), contents)
            except Exception as error:
                logger.warning("batch %s is unreadable, so its unsaved chunks will be redone: %s", name, error)
                await self.delete_batches([name])
            else:
                checksum = (await asyncio.to_thread(Part.from_content, contents[:1])).checksum
                summary = PartialSummary(partial.coverage, partial.byte_count, partial.entry_count, checksum)
                self._machine.recover_batch(name, summary)

    def predict_batch(self, job_id: str, arriving: Mapping[PartialHandle, asyncio.Future[bool]]) -> None:
        """If the job's next batch lacks only `arriving`, sum, log and send its parts as theirs arrive.

        Each future becomes whether its partial was accepted.
        """
        if not arriving or job_id in self._predictions:
            return
        if prediction := self._machine.predict_batch(job_id, list(arriving)):
            draft = self._predictions[job_id] = _Draft(*prediction)
            self._tasks.spawn(self._save_draft(draft, list(arriving.values())))

    def log_batch(self, batch: Batch, merge: Merge[PartialHandle]) -> None:
        partials, merge.partials = merge.partials[::-1], []
        if (draft := self._predictions.get(batch.job_id)) and set(map(id, draft.partials)) == set(map(id, partials)):
            del self._predictions[batch.job_id]
            batch.name, batch.summary, draft.batch = draft.batch.name, draft.batch.summary, batch
        else:
            self._tasks.spawn(self._save_draft(draft := _Draft(batch, partials), []))
        draft.seal.set_result(merge)

    async def deliver_batch(self, batch: Batch, address: str) -> None:
        """Send a batch from the log. A disk error counts as a lost batch, whose chunks can be redone."""
        assert batch.summary is not None
        try:
            parts = [await asyncio.to_thread(Part.from_content, [item]) for item in await self._read_batch(batch.name)]
        except (LivehistError, OSError) as error:
            logger.warning("batch %s is unreadable, so its unsaved chunks will be redone: %s", batch.name, error)
            receipt: Receipt | None = Receipt("", is_accepted=False)
        else:
            receipt = await self._send_batch(
                batch, address, EncodedPartial(batch.summary, PartStream(len(parts), parts))
            )
        self._machine.finish_delivery(batch, receipt, get_time())
        self._execute_commands()

    def cancel_stale_deliveries(self) -> None:
        """Stop waiting for a master that no longer leads, so that its batches go to the new leader at once."""
        for deadline, address in list(self._deliveries.items()):
            if address != self._machine.uplink.parent_address:
                del self._deliveries[deadline]
                deadline.reschedule(get_time())

    async def delete_batches(self, names: list[str]) -> None:
        try:
            await self._log.delete([part for name in names for part in self._part_names.pop(name, [name])])
        except OSError as error:
            logger.error("cannot delete batches %s: %s", names, error)

    async def _read_batch(self, name: str) -> list[Buffer]:
        return [await self._log.read(part) for part in self._part_names.get(name, [name])]

    async def _save_draft(self, draft: _Draft, verdicts: list[asyncio.Future[bool]]) -> None:
        """The failure of a prediction loses nothing, since the machine still has its partials."""
        try:
            await run_all([self._log_and_deliver(draft), self._wait_for_seal(draft, verdicts)])
        except Exception:
            if draft.seal.done():
                with isolate_merge_errors(self._machine, draft.seal.result()):
                    raise
            else:
                del self._predictions[draft.batch.job_id]
            self._tasks.spawn(self._delete_draft(draft))
        self._execute_commands()

    async def _wait_for_seal(self, draft: _Draft, verdicts: list[asyncio.Future[bool]]) -> None:
        if verdicts and all([await asyncio.shield(verdict) for verdict in verdicts]):
            await asyncio.wait([draft.seal], timeout=SEAL_TIMEOUT_SECONDS)
        if not draft.seal.done():
            raise PartialLostError(f"batch {draft.batch.name} was not sealed as predicted")

    async def _log_and_deliver(self, draft: _Draft) -> None:
        """The content travels during the writes, but the master receives the batch only after their fsyncs (P2)."""
        job_id, uplink, durability, delivery = draft.batch.job_id, self._machine.uplink, asyncio.Event(), None
        partial = await self._encode_draft(draft)
        draft.batch.summary = partial.summary
        if get_time() < uplink.lease_deadline:
            delivery = self._tasks.spawn(self._send_batch(draft.batch, uplink.parent_address, partial, durability))
        try:
            await self._write_parts(draft, partial)
            durability.set()
        except OSError as error:
            if error is partial.parts.error:
                raise
            if not draft.seal.done():
                raise PartialLostError(f"cannot log the predicted batch {draft.batch.name}: {error}") from error
            logger.error("cannot log batch %s: %s", draft.batch.name, error)
            self._machine.fail_logging(draft.batch, partial, get_time())
            self._tasks.spawn(self._delete_draft(draft))
            return
        finally:
            self._results.end_work(job_id)
            if delivery is not None and not durability.is_set():
                delivery.cancel()
        if delivery is None:
            self._machine.finish_logging(draft.batch)
        else:
            self._machine.finish_delivery(draft.batch, await delivery, get_time())

    async def _encode_draft(self, draft: _Draft) -> EncodedPartial:
        job_id, (partial, *others) = draft.batch.job_id, draft.partials
        if others:
            with metrics.MERGE_SECONDS.time():
                merge = self._results.merge if draft.seal.done() else self._results.merge_into_copy
                partial = await merge(job_id, draft.partials)
        if draft.seal.done():
            draft.partials = []
        return await self._results.encode(job_id, partial, is_urgent=draft.batch.reason is FlushReason.FINAL)

    async def _write_parts(self, draft: _Draft, partial: EncodedPartial) -> None:
        """The first part waits for the seal, so that a restart recovers no batch that was only predicted."""
        name = draft.batch.name
        names = [name, *(f"{name}{_PART_SEPARATOR}{index}" for index in range(1, partial.parts.count))]
        if names[1:]:
            self._part_names[name] = names

        async def write_part(index: int) -> None:
            if not index:
                await asyncio.shield(draft.seal)
            content = (await partial.read_part(index)).content
            draft.writes.append(write := asyncio.create_task(self._log.write(names[index], content)))
            await asyncio.shield(write)

        await run_all([write_part(0), map_bounded(write_part, range(1, len(names)), MAX_CONCURRENT_WRITES)])

    async def _delete_draft(self, draft: _Draft) -> None:
        if draft.batch.name in self._part_names:
            await asyncio.gather(*draft.writes, return_exceptions=True)
            await self.delete_batches([draft.batch.name])

    async def _send_batch(
        self, batch: Batch, address: str, partial: EncodedPartial, durability: asyncio.Event | None = None
    ) -> Receipt | None:
        uplink = self._machine.uplink
        delivery = DeliverPartial(batch.job_id, uplink.name, partial.summary, batch.reason, batch.collected_bytes)
        try:
            async with asyncio.timeout(None) as deadline:
                self._deliveries[deadline] = address
                return await deliver_partial(
                    self._network, address, delivery, partial, lambda: uplink.is_parent_stalled(get_time()), durability
                )
        except InvalidRequestError as error:  # The payload is oversized.
            self._machine.packetizer.fail_job(batch.job_id, error)
        except Exception as error:  # The writes report an error of the encoding.
            logger.info("delivery of batch %s to %s failed: %r", batch.name, address, error)
        finally:
            self._deliveries.pop(deadline, None)
        return None
