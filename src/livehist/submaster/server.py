"""Performs the I/O that the sub-master's state machine asks for."""

import asyncio
import functools
import logging
import secrets
from collections.abc import Callable

from msgspec.structs import replace

from livehist import metrics
from livehist.catalog.site_scan import handle_site_request
from livehist.control.cluster_identity import IdentityFile
from livehist.control.commands import Merge, Send
from livehist.control.relay import (
    CALL_TIMEOUT_SECONDS,
    ArtifactCache,
    compute_delivery_timeout,
    isolate_merge_errors,
    perform_merge,
)
from livehist.control.ticker import call_periodically
from livehist.errors import AuthenticationError, InvalidRequestError, LivehistError, NotFoundError
from livehist.file_service.derived_service import FileServer
from livehist.merging.handles import EncodedPartial, PartialHandle
from livehist.merging.store import ResultStore
from livehist.model.catalog_messages import EXTERNAL_ROOT, ScanSite
from livehist.model.client_messages import DrainNode, DrainProgress
from livehist.model.codec import Buffer, count_bytes
from livehist.model.control_messages import Directive, Probe, ProbeReply, Report
from livehist.model.derived import DERIVED_ROOT_PREFIX
from livehist.model.derived_messages import HandOverFiles, LocateRoots, RelayCall
from livehist.model.files import Readers
from livehist.model.members import Member
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPartial, GetArtifacts, PartialSummary, PreloadArtifacts, Receipt
from livehist.outputs.partial import warm_up
from livehist.storage.interface import BlobStore
from livehist.submaster.machine import DeleteBatches, DeliverBatch, LogBatch, SubmasterMachine
from livehist.submaster.outbox import Batch, parse_job_id
from livehist.submaster.root_relay import handle_root_request
from livehist.submaster.rounds import Round
from livehist.submaster.shard_gather import perform_round
from livehist.submaster.site_identity import SiteIdentity
from livehist.system.checksum import compute_checksum
from livehist.tasks import TaskSet, get_time
from livehist.timeline.relay import TelemetryRelay
from livehist.transport.interface import Network, OutgoingMessage, Reply, Request

TICK_SECONDS = 0.05
ARTIFACT_CACHE_BYTES = 512 * 1024**2

logger = logging.getLogger(__name__)


class SubmasterServer:
    def __init__(
        self,
        *,
        site: str,
        address: str,
        master_addresses: list[str],
        profile: dict[str, str],
        network: Network,
        batch_log: BlobStore,
        file_service: FileServer,
        identity_file: IdentityFile | None = None,
        readers_by_root: dict[str, Readers] | None = None,
        is_disk_hung: Callable[[], bool] = bool,
        results: ResultStore | None = None,
    ) -> None:
        member = Member("", site, address, secrets.token_hex(8), roots=tuple(file_service.root_names))
        member = replace(member, readers_by_root=readers_by_root or {})
        self._machine = SubmasterMachine(member, master_addresses, profile)
        self._is_disk_hung = is_disk_hung
        self._identity = SiteIdentity(identity_file or IdentityFile())
        self._telemetry = TelemetryRelay()
        self._network = network
        self._batch_log = batch_log
        self._results = results or ResultStore()
        self._file_service = file_service
        self._artifacts = ArtifactCache(network, self._machine.uplink, ARTIFACT_CACHE_BYTES)
        self._tasks = TaskSet()
        self._deliveries: dict[asyncio.Timeout, str] = {}  # The master address of each running delivery.
        self._is_recovered = False
        self._has_scheduled_commands = False

    async def run(self) -> None:
        await asyncio.to_thread(warm_up)
        await self._recover_batches()
        self._is_recovered = True
        self._tasks.spawn(call_periodically(self._tick, TICK_SECONDS))
        await self._tasks.supervise()

    def handle_message(self, message: Message) -> None:
        if not self._is_recovered:
            return
        match message:
            case Report() if self._identity.accept_report(message):
                self._telemetry.add_report(message)
                self._machine.receive_report(message, get_time())
            case Directive():
                self._machine.receive_directive(message, get_time())
                self._identity.adopt_directive(message, self._tasks)
                self._cancel_stale_deliveries()
                if message.needs_capacity:  # A new connection costs a batch three round trips.
                    self._tasks.spawn(self._network.open_connection(message.address))
            case PreloadArtifacts(artifacts):
                self._artifacts.add_artifacts(artifacts)
            case Probe() if get_time() < self._machine.uplink.lease_deadline:
                if self._identity.matches_cluster(message.cluster_id):
                    self._network.send(message.address, ProbeReply(message.index))
        self._schedule_commands()

    async def handle_request(self, request: Request) -> Reply:
        match request.message:
            case DeliverPartial(job_id, sender, summary):
                return Reply(await self._receive_partial(job_id, sender, EncodedPartial(summary, [request.payload])))
            case GetArtifacts(digests):
                return await self._artifacts.answer_request(digests)
            case HandOverFiles() | LocateRoots() | RelayCall():
                servers, leader_address = self._machine.list_servers_by_root(), self._machine.uplink.parent_address
                if isinstance(request.message, RelayCall):  # A pool worker has no store, but its executors write files.
                    name = request.message.root.removeprefix(DERIVED_ROOT_PREFIX)
                    if worker := self._machine.packetizer.children.get(name):
                        servers[request.message.root] = [worker.report.address]
                return await handle_root_request(request.message, self._network, servers, leader_address)
            case DrainNode(name):
                if (child := self._machine.packetizer.children.get(name)) is None:
                    return Reply(DrainProgress(is_drained=False))
                response = await self._network.call(child.report.address, request.message, timeout=CALL_TIMEOUT_SECONDS)
                return Reply(response.message)
            case ScanSite():
                servers = self._machine.list_servers_by_root()
                if workers := self._machine.packetizer.children.values():
                    servers[EXTERNAL_ROOT] = [worker.report.address for worker in workers]
                return await handle_site_request(request, self._network, servers)
        return await self._file_service.handle_request(request)

    async def authenticate_user(self, token: str) -> str:
        raise AuthenticationError("this node is a sub-master; clients connect to a master")

    async def _receive_partial(self, job_id: str, sender: str, partial: EncodedPartial) -> Receipt:
        is_accepted = False
        with self._machine.packetizer.isolate_errors(job_id):
            is_accepted = await partial.is_intact() and self._machine.receive_partial(job_id, sender, partial)
        metrics.record_delivery(count_bytes(partial.content), is_accepted)
        self._schedule_commands()
        return Receipt(self._machine.packetizer.incarnation, is_accepted)

    async def _recover_batches(self) -> None:
        for name in sorted(await self._batch_log.list_names()):
            try:
                partial = await self._results.decode(parse_job_id(name), content := await self._read_batch(name))
            except Exception as error:
                logger.warning("batch %s is unreadable, so its unsaved chunks will be redone: %s", name, error)
                await self._delete_batches([name])
            else:
                checksum = await asyncio.to_thread(compute_checksum, [content])
                summary = PartialSummary(partial.coverage, partial.byte_count, partial.entry_count, checksum)
                self._machine.recover_batch(name, summary)

    def _tick(self) -> None:
        self._machine.tick(get_time())
        self._execute_commands()
        site = self._machine.packetizer
        metrics.record_capacity(
            len(site.children), site.slot_count, site.count_busy_slots(), site.count_in_flight_bytes()
        )

    def _schedule_commands(self) -> None:
        """The messages of one iteration of the event loop share their answers."""
        if not self._has_scheduled_commands:
            self._has_scheduled_commands = True
            asyncio.get_running_loop().call_soon(self._execute_commands)

    def _execute_commands(self) -> None:
        self._has_scheduled_commands = False
        for command in self._machine.take_commands(get_time()):
            match command:
                # A sub-master that cannot log or spill falls silent, so that its chunks and workers go elsewhere.
                case Send(address, message) if not self._is_disk_hung():
                    if isinstance(message, Report):
                        self._identity.complete_report(message)
                        self._telemetry.annotate_report(message)
                    elif isinstance(message, Directive) and not message.needs_capacity:
                        self._identity.complete_directive(message)
                    self._network.send(address, message)
                case Merge():
                    self._tasks.spawn(self._merge_partials(command))
                case Round():
                    self._tasks.spawn(self._perform_round(command))
                case LogBatch(batch, merge):
                    self._tasks.spawn(self._log_batch(batch, merge))
                case DeliverBatch(batch, address):
                    self._tasks.spawn(self._deliver_batch(batch, address))
                case DeleteBatches(names):
                    self._tasks.spawn(self._delete_batches(names))

    async def _perform_merge(self, merge: Merge[PartialHandle]) -> PartialHandle | None:
        return await perform_merge(self._machine, merge, functools.partial(self._results.merge, merge.job_id))

    async def _merge_partials(self, merge: Merge[PartialHandle]) -> None:
        if (partial := await self._perform_merge(merge)) is not None:
            self._machine.finish_merge(merge, partial)
        self._schedule_commands()

    async def _perform_round(self, round_: Round) -> None:
        await perform_round(self._machine, self._network, self._results, round_)
        self._execute_commands()

    async def _log_batch(self, batch: Batch, merge: Merge[PartialHandle]) -> None:
        if (partial := await self._perform_merge(merge)) is not None:
            with isolate_merge_errors(self._machine, merge):
                partial = await self._results.encode(batch.job_id, partial)  # It frees the decoded form.
                self._results.end_work(batch.job_id)
                await self._log_and_deliver_batch(batch, partial)
        self._execute_commands()

    async def _log_and_deliver_batch(self, batch: Batch, partial: EncodedPartial) -> None:
        """The content travels during the write, but the master receives the batch only after the fsync (P2)."""
        content, batch.summary = partial.content, partial.summary
        message: asyncio.Future[Message] = asyncio.get_running_loop().create_future()
        uplink, delivery = self._machine.uplink, None
        if get_time() < uplink.lease_deadline:
            delivery = self._tasks.spawn(self._send_batch(batch, uplink.parent_address, message, content))
        try:
            await self._batch_log.write(batch.name, content)
        except OSError as error:
            logger.error("cannot log batch %s: %s", batch.name, error)
            if delivery is not None:
                delivery.cancel()
            self._machine.fail_logging(batch, partial, get_time())
            return
        if delivery is None:
            self._machine.finish_logging(batch)
        else:
            message.set_result(self._build_delivery(batch))
            self._machine.finish_delivery(batch, await delivery, get_time())

    async def _deliver_batch(self, batch: Batch, address: str) -> None:
        try:
            content = [await self._read_batch(batch.name)]
            receipt = await self._send_batch(batch, address, self._build_delivery(batch), content)
        except NotFoundError as error:
            logger.warning("batch %s is unreadable, so its unsaved chunks will be redone: %s", batch.name, error)
            receipt = Receipt("", is_accepted=False)
        self._machine.finish_delivery(batch, receipt, get_time())
        self._execute_commands()

    def _build_delivery(self, batch: Batch) -> DeliverPartial:
        assert batch.summary is not None
        return DeliverPartial(
            batch.job_id, self._machine.uplink.name, batch.summary, batch.reason, batch.collected_bytes
        )

    async def _send_batch(
        self, batch: Batch, address: str, message: OutgoingMessage, content: list[Buffer]
    ) -> Receipt | None:
        try:
            async with asyncio.timeout(None) as deadline:
                self._deliveries[deadline] = address
                response = await self._network.call(
                    address,
                    message,
                    content,
                    timeout=compute_delivery_timeout(content),
                    is_peer_stalled=lambda: self._machine.uplink.is_parent_stalled(get_time()),
                )
            return response.get_message(Receipt)
        except InvalidRequestError as error:  # The payload is oversized.
            self._machine.packetizer.fail_job(batch.job_id, error)
            return None
        except (LivehistError, TimeoutError) as error:
            logger.info("delivery of batch %s to %s failed: %r", batch.name, address, error)
            return None
        finally:
            self._deliveries.pop(deadline, None)

    def _cancel_stale_deliveries(self) -> None:
        """Stop waiting for a master that no longer leads, so that its batches go to the new leader at once."""
        for deadline, address in list(self._deliveries.items()):
            if address != self._machine.uplink.parent_address:
                del self._deliveries[deadline]
                deadline.reschedule(get_time())

    async def _read_batch(self, name: str) -> Buffer:
        """A disk error counts as a lost batch, whose chunks can be redone."""
        try:
            return await self._batch_log.read(name)
        except OSError as error:
            raise NotFoundError(str(error)) from error

    async def _delete_batches(self, names: list[str]) -> None:
        try:
            await self._batch_log.delete(names)
        except OSError as error:
            logger.error("cannot delete batches %s: %s", names, error)
