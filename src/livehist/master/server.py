"""A master: it stores blobs, stands for election, and passes requests to its `Leader` while it leads."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from livehist import metrics
from livehist.control.ticker import call_periodically
from livehist.errors import AuthenticationError, NotLeaderError, UnavailableError
from livehist.master.client_relay import ClientRelay, RelayedUser
from livehist.master.credentials import CredentialTable
from livehist.master.leader import Leader
from livehist.master.peers import Peers
from livehist.master.queries.plans import PlanCache, PlanPreloader
from livehist.master.settings import LeaderSettings
from livehist.master.view_mirrors import ViewMirror
from livehist.merging.store import ResultStore
from livehist.model import client_messages
from livehist.model.codec import decode
from livehist.model.control_messages import Report
from livehist.model.credentials import ReplicateCredentials
from livehist.model.message import Message
from livehist.model.node_messages import (
    GetMasterState,
    GetPeerState,
    LeaderUnreachable,
    MasterState,
    MirrorView,
    PeerState,
    PreloadPlans,
    RelayedRequest,
    RelayPermit,
)
from livehist.outputs.partial import warm_up
from livehist.storage.blobs import replication
from livehist.storage.interface import BlobStore, MetadataStore
from livehist.storage.metadata.election import LEASE_SECONDS, Election, HangDetector, RenewalRunner
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import run_all
from livehist.transport.interface import Network, Reply, Request

RESIGNATION_PAUSE_SECONDS = 0.5
DISK_CHECK_INTERVAL_SECONDS = 1.0
_TERM_ENDED = "the leader's term has ended"

logger = logging.getLogger(__name__)


class _UnverifiedUser(str):
    """An empty user name. Only a leader that has loaded its records can verify `token`."""

    token: str


class MasterServer:
    def __init__(
        self,
        settings: LeaderSettings,
        network: Network,
        metadata: MetadataStore,
        blobs: BlobStore,
        run_renewals: RenewalRunner | None = None,
        can_vote: Callable[[], Awaitable[bool]] | None = None,
        is_disk_hung: Callable[[], bool] = bool,
        is_rejoining: Callable[[], bool] = bool,
        results: ResultStore | None = None,
        is_host_silent: Callable[[str], bool] = lambda _: False,
        run_hang_detector: HangDetector | None = None,
    ) -> None:
        self._settings = settings
        self._network = network
        self._blobs = blobs
        self._results = results or ResultStore()
        self._can_vote = can_vote
        self._is_disk_hung = is_disk_hung
        is_sole_master = len(settings.master_addresses) == 1
        self._election = Election(
            metadata,
            settings.name,
            settings.address,
            is_sole_master,
            run_renewals,
            self._probe_master,
            is_rejoining,
            is_host_silent,
            run_hang_detector,
        )
        self._plans = PlanCache()
        self._preloader = PlanPreloader(self._plans, self._open_blobs(term=0))
        self._leader: Leader | None = None
        self._credentials = CredentialTable(settings, network)
        self._peers = Peers(settings, network)
        self._mirror = ViewMirror()
        self._relay = ClientRelay(network, lambda: self._election.leader_address)

    @property
    def leader(self) -> Leader | None:
        """The leader of the current term, once it has started and for as long as it has the lease."""
        is_serving = self._leader is not None and self._leader.started.is_set() and self._election.has_lease
        return self._leader if is_serving else None

    async def run(self) -> None:
        await asyncio.to_thread(warm_up)
        profile_check = self._peers.check_leader_profiles(lambda: self._election.leader_address)
        await run_all([self._preloader.run(), profile_check, self._peers.poll_connected_term(), self._run_terms()])

    async def _run_terms(self) -> None:
        while True:
            store = await self._election.acquire()
            try:
                await self._lead(store)
            except UnavailableError as error:
                logger.warning("%s resigns from term %d: %s", self._settings.name, store.term, error)
            await self._election.resign(store)
            await asyncio.sleep(RESIGNATION_PAUSE_SECONDS)

    def handle_message(self, message: Message) -> None:
        if isinstance(message, PreloadPlans) and self._leader is None:
            self._preloader.set_keys(message.keys)
        elif isinstance(message, Report):
            self._peers.record_report(message.name)
            if self._leader is not None and self._election.has_lease:
                self._leader.receive_report(message)
        elif isinstance(message, LeaderUnreachable) and (leader := self.leader):
            leader.tasks.spawn(self._send_relay_permit(leader, message))
        elif isinstance(message, ReplicateCredentials) and self.leader is None:
            self._credentials.adopt_replica(message)
        elif isinstance(message, RelayPermit):
            self._relay.add_permit(message)

    async def handle_request(self, request: Request) -> Reply:
        if isinstance(request.message, client_messages.GetLeader):
            return Reply(self._describe_leader(request.message, request.user))
        if isinstance(request.message, MirrorView | client_messages.GetMirroredView):
            return self._mirror.handle_request(request.message, request.payload, request.user)
        if isinstance(request.user, RelayedUser):
            return Reply(deferred=asyncio.create_task(self._relay.forward_request(request, request.user.token)))
        if isinstance(relayed := request.message, RelayedRequest) and request.user is None:
            request = Request(
                decode(relayed.message, Message), request.payload, await self._verify_token(relayed.token)
            )
        if isinstance(request.message, replication.REQUEST_TYPES):
            return await replication.handle_blob_request(self._blobs, request)
        if isinstance(request.message, GetMasterState) and request.user is None:
            return Reply(
                MasterState(
                    self._settings.name, not self._is_disk_hung() and (self._can_vote is None or await self._can_vote())
                )
            )
        if isinstance(request.message, GetPeerState) and request.user is None:
            return Reply(replace(self._peers.build_state(), proposed_term=self._election.proposed_term))
        if isinstance(user := request.user, _UnverifiedUser) and self._leader is not None:
            # A refused client would return only after the sites, whose batches then delay its view.
            await self._leader.tasks.call(self._leader.started.wait(), NotLeaderError(_TERM_ENDED))
            request = request._replace(user=await self._verify_token(user.token))
        leader = self.leader
        if leader is None or isinstance(request.user, _UnverifiedUser):
            raise NotLeaderError(f"{self._settings.name} does not lead")
        # The request belongs to the term: a caller that disconnects cannot interrupt a commit, but the term's end does.
        return await leader.tasks.call(leader.handle_request(request), NotLeaderError(_TERM_ENDED))

    async def authenticate_user(self, token: str) -> str:
        return self._relay.find_user(token) or await self._verify_token(token)

    def _describe_leader(self, request: client_messages.GetLeader, user: str | None) -> client_messages.Leader:
        address = self._election.leader_address
        is_unreachable = address in request.unreachable_addresses
        if address and address != self._settings.address and is_unreachable and isinstance(user, _UnverifiedUser):
            self._network.send(address, LeaderUnreachable(user.token, self._settings.address))
        can_relay = is_unreachable and isinstance(user, RelayedUser)
        return client_messages.Leader(address, self._settings.master_addresses, can_relay)

    async def _send_relay_permit(self, leader: Leader, report: LeaderUnreachable) -> None:
        with contextlib.suppress(AuthenticationError):
            user = await leader.tokens.authenticate_user(report.token)
            self._network.send(report.follower_address, RelayPermit(report.token, user, self._settings.address))

    async def _verify_token(self, token: str) -> str:
        if leader := self.leader:
            return leader.pools.find_user(token) or await leader.tokens.authenticate_user(token)
        user = _UnverifiedUser()
        user.token = token
        return user

    async def _lead(self, store: FencedStore) -> None:
        """Serve until the term ends, which raises `UnavailableError`."""
        blobs = self._open_blobs(store.term)
        for replica in blobs.replicas:  # Until it has answered, no write waits for a predecessor that may be silent.
            replica.is_reachable = replica.address != self._election.replaced_address
        self._leader = Leader(
            self._settings, store, blobs, self._plans, self._network, self._results, self._credentials
        )
        self._leader.tasks.spawn(self._peers.check_majority(blobs.replicas))
        self._leader.tasks.spawn(self._hold_lease(store))
        self._leader.tasks.spawn(call_periodically(self._check_disk, DISK_CHECK_INTERVAL_SECONDS))
        self._leader.tasks.spawn(self._start_leader(self._leader, store))
        metrics.IS_LEADER.set(1)
        try:
            await self._leader.tasks.supervise()
        finally:
            metrics.IS_LEADER.set(0)
            self._leader.close()
            self._leader = None

    def _open_blobs(self, term: int) -> replication.ReplicatedBlobStore:
        address, master_addresses = self._settings.address, self._settings.master_addresses
        return replication.ReplicatedBlobStore(self._blobs, self._network, address, master_addresses, term)

    async def _start_leader(self, leader: Leader, store: FencedStore) -> None:
        await run_all([self._peers.check_own_profile(), store.load_records()])
        await leader.load()
        logger.info("%s has loaded the records of term %d", self._settings.name, store.term)
        await leader.start()
        self._preloader.set_keys([])  # The jobs now reference their plans.
        await self._peers.check_isolation(leader.machine, store.term)

    async def _probe_master(self, address: str, term: int) -> None:
        response = await self._network.call(address, GetPeerState(), timeout=LEASE_SECONDS)
        if response.get_message(PeerState).proposed_term < term:
            raise UnavailableError(f"the master at {address} has restarted since term {term}")

    def _check_disk(self) -> None:
        if self._is_disk_hung():
            raise NotLeaderError("its disk does not respond")

    async def _hold_lease(self, store: FencedStore) -> None:
        await self._election.hold(store)
        raise NotLeaderError(store.end_reason)
