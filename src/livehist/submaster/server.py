"""Performs the I/O that the sub-master's state machine asks for."""

import asyncio
import functools
import logging
import secrets
from collections.abc import Callable

from msgspec.structs import replace

from livehist import metrics
from livehist.catalog.site_scan import SiteScanner
from livehist.control.cluster_identity import IdentityFile
from livehist.control.commands import Merge, Send
from livehist.control.relay import (
    CALL_TIMEOUT_SECONDS,
    ArtifactCache,
    perform_merge,
)
from livehist.control.ticker import call_periodically
from livehist.errors import AuthenticationError
from livehist.file_service.derived_service import FileServer
from livehist.merging.handles import EncodedPartial, PartialHandle
from livehist.merging.store import ResultStore
from livehist.merging.transfer import PartialReceiver
from livehist.model.catalog_messages import EXTERNAL_ROOT, ScanSite
from livehist.model.client_messages import DrainNode, DrainProgress
from livehist.model.control_messages import Directive, Probe, ProbeReply, Report
from livehist.model.derived import DERIVED_ROOT_PREFIX
from livehist.model.derived_messages import HandOverFiles, LocateRoots, RelayCall
from livehist.model.files import AccessRule
from livehist.model.members import Member
from livehist.model.message import Message
from livehist.model.node_messages import (
    DeliverPart,
    DeliverPartial,
    GetArtifacts,
    PreloadArtifacts,
)
from livehist.outputs.partial import warm_up
from livehist.storage.interface import BlobStore
from livehist.submaster.batch_sender import BatchSender
from livehist.submaster.machine import DeleteBatches, DeliverBatch, LogBatch, SubmasterMachine
from livehist.submaster.root_relay import handle_root_request
from livehist.submaster.rounds import Round
from livehist.submaster.shard_gather import perform_round
from livehist.submaster.site_identity import SiteIdentity
from livehist.tasks import TaskSet, get_time
from livehist.timeline.relay import TelemetryRelay
from livehist.transport.interface import Network, Reply, Request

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
        network: Network,
        batch_log: BlobStore,
        file_service: FileServer,
        identity_file: IdentityFile | None = None,
        readers_by_root: dict[str, AccessRule] | None = None,
        is_disk_hung: Callable[[], bool] = bool,
        results: ResultStore | None = None,
    ) -> None:
        member = Member("", site, address, secrets.token_hex(8), roots=tuple(file_service.root_names))
        member = replace(member, readers_by_root=readers_by_root or {})
        self._machine = SubmasterMachine(member, master_addresses)
        self._is_disk_hung = is_disk_hung
        self._identity = SiteIdentity(identity_file or IdentityFile())
        self._telemetry = TelemetryRelay()
        self._network = network
        self._results = results or ResultStore()
        self._file_service = file_service
        self._artifacts = ArtifactCache(network, self._machine.uplink, ARTIFACT_CACHE_BYTES)
        self._tasks = TaskSet()
        self._scanner = SiteScanner(network, self._tasks)
        self._sender = BatchSender(
            self._machine, network, batch_log, self._results, self._tasks, self._execute_commands
        )
        self._receiver = PartialReceiver(
            self._machine.packetizer.incarnation,
            lambda arrival: self._predict_batch(arrival.delivery.job_id),
            self._accept_partial,
        )
        self._arriving_sums: dict[Round, tuple[PartialHandle, asyncio.Future[bool]]] = {}  # With their verdicts.
        self._is_recovered = False
        self._has_scheduled_commands = False

    def get_parent_address(self) -> str:
        return self._machine.uplink.parent_address

    async def run(self) -> None:
        await asyncio.to_thread(warm_up)
        await self._sender.recover_batches()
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
                self._sender.cancel_stale_deliveries()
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
            case DeliverPartial() | DeliverPart():
                return await self._receiver.handle_request(request.message, request.payload)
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
                return await self._scanner.handle_request(request, servers)
        return await self._file_service.handle_request(request)

    async def authenticate_user(self, token: str) -> str:
        raise AuthenticationError("this node is a sub-master; clients connect to a master")

    def _predict_batch(self, job_id: str, accepted: EncodedPartial | None = None) -> None:
        arrivals = (item for item in self._receiver.arrivals.values() if item.delivery.job_id == job_id)
        arriving = (item for item in arrivals if not item.verdict.done() and item.partial is not accepted)
        verdicts: dict[PartialHandle, asyncio.Future[bool]] = {item.partial: item.verdict for item in arriving}
        verdicts |= (item for round_, item in self._arriving_sums.items() if round_.job_id == job_id)
        self._sender.predict_batch(job_id, verdicts)

    def _accept_partial(self, delivery: DeliverPartial, partial: EncodedPartial) -> bool:
        is_accepted = False
        with self._machine.packetizer.isolate_errors(delivery.job_id):
            is_accepted = self._machine.receive_partial(delivery.job_id, delivery.sender, partial)
            self._predict_batch(delivery.job_id, partial)
        self._schedule_commands()
        return is_accepted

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
                    self._sender.log_batch(batch, merge)
                case DeliverBatch(batch, address):
                    self._tasks.spawn(self._sender.deliver_batch(batch, address))
                case DeleteBatches(names):
                    self._tasks.spawn(self._sender.delete_batches(names))

    async def _merge_partials(self, merge: Merge[PartialHandle]) -> None:
        merge_partials = functools.partial(self._results.merge, merge.job_id)
        if (partial := await perform_merge(self._machine, merge, merge_partials)) is not None:
            self._machine.finish_merge(merge, partial)
            self._predict_batch(merge.job_id)
        self._schedule_commands()

    async def _perform_round(self, round_: Round) -> None:
        def announce_sum(partial: PartialHandle, verdict: asyncio.Future[bool]) -> None:
            self._arriving_sums[round_] = partial, verdict
            self._predict_batch(round_.job_id)

        await perform_round(self._machine, self._network, self._results, round_, announce_sum)
        self._arriving_sums.pop(round_, None)
        self._predict_batch(round_.job_id)
        self._execute_commands()
