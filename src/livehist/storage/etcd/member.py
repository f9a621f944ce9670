"""Starts and supervises the etcd member of one master."""

import asyncio
import contextlib
import functools
import logging
import math
import shutil
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

from livehist.errors import InvalidRequestError, UnavailableError
from livehist.storage.etcd.admin import (
    find_quorum_member,
    promote_learner,
    reclaim_space,
    remove_learners,
    replace_with_learner,
)
from livehist.storage.etcd.admission import (
    Announcement,
    MemberAdmission,
    Phase,
    count_quorum,
    decide_admission,
    may_have_quorum,
    select_own_peers,
)
from livehist.storage.etcd.announcements import receive_announcements, send_announcements
from livehist.storage.etcd.consistency import MemberStore, has_intact_records, is_member_corrupt
from livehist.storage.etcd.hang_detection import run_hang_detector
from livehist.storage.etcd.leadership import colocate_leaders, transfer_leadership
from livehist.storage.etcd.log import (
    commit_logged_entries,
    has_corrupt_frame,
    has_zeroed_sector,
    read_cluster_id,
    read_log_position,
)
from livehist.storage.etcd.process import EtcdConfiguration, EtcdPeer, EtcdTlsFiles, find_etcd, run_etcd
from livehist.storage.etcd.state_file import MemberStateFile
from livehist.storage.etcd.store import EtcdGateway, EtcdStore, confirm_quorum
from livehist.storage.metadata.election import HangDetector
from livehist.system.durable_files import sync_path, write_file
from livehist.system.pinned_directory import check_pinned_directories
from livehist.tasks import get_time, run_with_background

__all__ = ["FORCE_FILE_NAME", "EtcdMember", "EtcdPeer", "EtcdTlsFiles"]

logger = logging.getLogger(__name__)

# An operator creates this file in the data directory to rebuild the cluster from this member alone.
FORCE_FILE_NAME = "force-new-cluster"
# An operator creates this file to declare that the disk was not restored, if a peer stays down after a reboot.
CURRENT_DISK_FILE_NAME = "disk-is-current"
_FORCED_COUNTER_INCREMENT = 10**9
_COUNTER_PREFIX = "etcd/counters/"
_BARRIER_KEY = "etcd/barrier"  # never exists; its deletion is a commit that changes nothing
_MONITOR_INTERVAL_SECONDS = 0.5
_COMPARISON_INTERVAL_SECONDS = 300.0
_RESTART_DELAY_SECONDS = 0.5
_ADMISSION_POLL_SECONDS = 0.05
_ALL_PEERS_TIMEOUT_SECONDS = 1.5
_OTHER_PEERS_TIMEOUT_SECONDS = 0.4  # Longer than the interval between announcements.
_FIRST_VALIDATION_TIMEOUT_SECONDS = 0.7
_RUNNING_PEERS_TIMEOUT_SECONDS = 5.0  # Running peers that have not answered by then need this member for a quorum.
_ABSENT_LEARNER_TIMEOUT_SECONDS = 10.0  # etcd admits one learner at a time, so one that is down blocks all others.
_PEER_SILENCE_SECONDS = 0.8
_WARNING_INTERVAL_SECONDS = 10.0
_MAX_CONSECUTIVE_CRASHES = 3
_MIN_HEALTHY_UPTIME_SECONDS = 30.0
_MIN_FREE_BYTES = 256 << 20  # etcd preallocates two log files of 64 MB


class EtcdMember:
    """The member called `name` among `members`. It owns `data_directory`.

    `listen_peer_port` is for a member behind a proxy that listens on the advertised `peer_port`.
    """

    def __init__(
        self,
        name: str,
        members: Sequence[EtcdPeer],
        data_directory: Path | str,
        tls: EtcdTlsFiles | None,
        *,
        quota_bytes: int = 8 << 30,
        listen_peer_port: int | None = None,
    ) -> None:
        names = [member.name for member in members]
        if name not in names or len(set(names)) != len(names) or len(names) not in (3, 5):
            raise InvalidRequestError(f"members must be 3 or 5 distinct names that include {name!r}; received {names}")
        program = find_etcd()
        self._members = list(members)
        self._member = members[names.index(name)]
        self._peers = [member for member in members if member.name != name]
        self._directory = Path(data_directory)
        self._discarded_directory = self._directory / "discarded"
        self._state_file = MemberStateFile(self._directory, name)
        self._configuration = EtcdConfiguration(
            program, self._member, self._state_file.data_directory, tls, quota_bytes, listen_peer_port
        )
        self._client_context = tls.create_context(is_server=False) if tls else None
        self._server_context = tls.create_context(is_server=True) if tls else None
        self._local_gateway = EtcdGateway(self._member.endpoint, self._client_context)
        self._peer_gateways = [EtcdGateway(peer.endpoint, self._client_context) for peer in self._peers]
        self._store = self.create_store()
        self._crash_count = 0
        self._rejoining_since = math.inf
        self._next_warning_time = 0.0
        self._log_position = (0, 0)
        self._logged_cluster_id = ""
        self._is_running = False

    async def has_own_quorum(self) -> bool:
        """Return whether this disk's cluster has a quorum, with or without this member. No other can have one then."""
        with contextlib.suppress(UnavailableError):
            if self._get_etcd_cluster_id():
                await self._store.get(_BARRIER_KEY)
                return True
        return False

    def create_store(self) -> EtcdStore:
        """Return a new client of the cluster that prefers this member. The caller closes it."""
        endpoints = [member.endpoint for member in (self._member, *self._peers)]
        return MemberStore(endpoints, self._client_context, self._get_etcd_cluster_id)

    def create_hang_detector(self) -> HangDetector | None:
        tls, endpoints = self._configuration.tls, [member.endpoint for member in (self._member, *self._peers)]
        return functools.partial(run_hang_detector, endpoints, tls) if tls else None

    def _get_etcd_cluster_id(self) -> str:
        """The state file of an earlier release has none, and a full disk keeps it so."""
        state = self._state_file.state
        return state.etcd_cluster_id or (self._logged_cluster_id if state.phase is Phase.VOTER else "")

    def is_rejoining(self) -> bool:
        return self._state_file.state.phase in (Phase.EMPTY, Phase.STALE, Phase.LEARNER)

    def is_peer_silent(self, name: str) -> bool:
        """Return whether the host of `name` has stopped answering announcements, which needs no quorum and no disk."""
        gateways = (
            gateway for peer, gateway in zip(self._peers, self._peer_gateways, strict=True) if peer.name == name
        )
        return any(get_time() > gateway.answered_at + _PEER_SILENCE_SECONDS for gateway in gateways)

    async def can_vote(self) -> bool:
        with contextlib.suppress(UnavailableError):
            await confirm_quorum(self._local_gateway)
            return self._state_file.state.phase is Phase.VOTER
        return False

    async def run(self) -> None:
        """Keep the member running until cancelled."""
        self._next_warning_time = get_time() + _WARNING_INTERVAL_SECONDS
        try:
            with contextlib.suppress(OSError):  # repeated by the supervisor
                await self._reconcile_phase()
            await self._inspect_log()
            check_records = functools.partial(has_intact_records, self._member, self._client_context)
            await run_with_background(
                self._supervise_process(),
                colocate_leaders(
                    self._member.name, self._store, self._local_gateway, self._peer_gateways, check_records
                ),
                *(send_announcements(gateway, self._build_announcement) for gateway in self._peer_gateways),
            )
        finally:
            await self._store.close()
            for gateway in (self._local_gateway, *self._peer_gateways):
                await gateway.close()

    def _build_announcement(self) -> Announcement:
        is_failing = self._crash_count >= _MAX_CONSECUTIVE_CRASHES
        return Announcement(
            self._state_file.state, self._state_file.is_copy, is_failing, self._log_position, self._is_running
        )

    def _log_problem(self, problem: object) -> None:
        now = get_time()
        if now >= self._next_warning_time:
            self._next_warning_time = now + _WARNING_INTERVAL_SECONDS
            logger.warning("etcd member %s (%s): %s", self._member.name, self._state_file.state.phase.value, problem)

    async def _supervise_process(self) -> None:
        while True:
            try:
                await self._reconcile_phase()
                arguments = await self._prepare_start()
                self._is_running = True
                try:
                    await self._run_process(arguments)
                finally:
                    self._is_running = False
                    await self._outdate_snapshots()
                await self._inspect_log()
            except OSError as error:  # includes UnavailableError and a full disk
                self._log_problem(error)
            await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _inspect_log(self) -> None:
        """A log that may have lost acknowledged entries is admitted like a restored copy of the disk."""
        directory, state = self._configuration.data_directory, self._state_file.state
        self._log_position = await asyncio.to_thread(read_log_position, directory)
        if not state.etcd_cluster_id:
            self._logged_cluster_id = await asyncio.to_thread(read_cluster_id, directory)
        if state.phase is Phase.VOTER and (
            self._log_position[1] < state.applied_index or await asyncio.to_thread(has_zeroed_sector, directory)
        ):
            logger.warning("the log of etcd member %s may have lost entries after %s", state.name, self._log_position)
            self._state_file.is_copy = True

    async def _outdate_snapshots(self) -> None:
        """Increment the counter after etcd's last write, so that every snapshot of the running member is older."""
        if (state := self._state_file.state).phase is Phase.VOTER and not self._state_file.is_copy:
            with contextlib.suppress(OSError):
                await self._state_file.update_state(counters=dict(Counter(state.counters) + Counter([state.name])))

    async def _reconcile_phase(self) -> None:
        """Mark the data as stale if either the state file or etcd's write-ahead log is missing."""
        phase = self._state_file.state.phase
        has_log = self._has_log()
        if (phase is Phase.EMPTY and has_log) or (phase in (Phase.VOTER, Phase.LEARNER) and not has_log):
            await self._state_file.update_state(phase=Phase.STALE)
        elif phase is Phase.EMPTY:
            await self._state_file.update_state()  # peers may rely on disk_id once it is announced

    def _has_log(self) -> bool:
        return any(self._configuration.data_directory.glob("member/wal/*.wal"))

    async def _prepare_start(self) -> list[str]:
        """Wait until it is safe to start etcd, and return its arguments."""
        cluster = self._members
        is_forced = (self._directory / FORCE_FILE_NAME).exists() and self._has_log() and await self._confirm_force()
        if is_forced:
            logger.warning("etcd member %s removes all other members, as %s exists", self._member.name, FORCE_FILE_NAME)
            await asyncio.to_thread(commit_logged_entries, self._configuration.data_directory)
            counters = Counter(self._state_file.state.counters)
            counters.update({member.name: _FORCED_COUNTER_INCREMENT for member in self._members})
            await self._state_file.update_state(phase=Phase.VOTER, counters=dict(counters))
        else:
            admission, peers = await self._wait_for_admission()
            if admission is MemberAdmission.BOOTSTRAP:
                await self._record_bootstrap(peers)
            if admission is MemberAdmission.DISCARD:
                await self._mark_stale(peer.state.counters for peer in peers)
            if (
                admission in (MemberAdmission.DISCARD, MemberAdmission.REJOIN)
                or await self._should_replace_corrupt_data()
            ):
                cluster = await self._join_as_learner({peer.state.name for peer in peers})
        state = self._state_file.state
        return self._configuration.build_arguments(
            cluster, is_new_cluster=state.phase is Phase.BOOTSTRAPPING, is_forced=is_forced, cluster_id=state.cluster_id
        )

    async def _confirm_force(self) -> bool:
        """Withdraw the request if a peer has its data, and so perhaps later commits. A backup may have had the file."""
        peer_names, deadline = {peer.name for peer in self._peers}, get_time() + _RUNNING_PEERS_TIMEOUT_SECONDS
        async with receive_announcements(self._member, peer_names, self._server_context) as get_announcements:
            while len(peers := get_announcements()) < len(peer_names) and get_time() < deadline:
                await asyncio.sleep(_ADMISSION_POLL_SECONDS)
        if names := [peer.state.name for peer in peers if peer.state.phase is Phase.VOTER]:
            logger.error(
                "deleting %s without effect, since the etcd members %s have their data", FORCE_FILE_NAME, names
            )
            (self._directory / FORCE_FILE_NAME).unlink(missing_ok=True)
        return not names

    async def _validate_disk(self, timeout: float | None) -> bool:
        """Return whether the peers have a quorum. If so, mark the disk as stale or as safe to vote with.

        A commit without this member puts every earlier one on a quorum of other disks, so a copy can forget none.
        etcd also has a more recent counter than the peers' announcements.
        """
        state = self._state_file.state
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(timeout):
                if self._state_file.is_copy:
                    await self._store.transact({}, {_BARRIER_KEY: None})
                counters = await self._read_counters()
            if counters.get(state.name, 0) > state.counters.get(state.name, 0):
                await self._mark_stale([counters])
            elif self._state_file.is_copy:
                await self._state_file.update_state()
            return True
        return False

    async def _wait_for_admission(self) -> tuple[MemberAdmission, list[Announcement]]:
        peer_names = {peer.name for peer in self._peers}
        async with receive_announcements(self._member, peer_names, self._server_context) as get_announcements:
            while not await asyncio.to_thread(self._can_write_file):  # etcd would exit, and be admitted again.
                self._log_problem(f"cannot write to {self._directory}")
                await asyncio.sleep(_ADMISSION_POLL_SECONDS)
            start_time = get_time()
            peers = await self._wait_for_own_peers(get_announcements)
            while len(peers) < len(self._peers) and get_time() - start_time < _OTHER_PEERS_TIMEOUT_SECONDS:
                await asyncio.sleep(_ADMISSION_POLL_SECONDS)
                peers = await self._wait_for_own_peers(get_announcements)
            is_validated = may_have_quorum(
                self._build_announcement(), peers, len(self._peers)
            ) and await self._validate_disk(_FIRST_VALIDATION_TIMEOUT_SECONDS)
            while True:
                await asyncio.sleep(_ADMISSION_POLL_SECONDS)
                peers = await self._wait_for_own_peers(get_announcements)
                if not is_validated:
                    elapsed_seconds = get_time() - start_time
                    if len(peers) < len(self._peers) and elapsed_seconds < _ALL_PEERS_TIMEOUT_SECONDS:
                        continue
                    running_count = sum(peer.is_running and peer.state.phase is Phase.VOTER for peer in peers)
                    if (
                        running_count >= count_quorum(len(self._peers))
                        and elapsed_seconds < _RUNNING_PEERS_TIMEOUT_SECONDS
                    ):
                        is_validated = await self._validate_disk(_RUNNING_PEERS_TIMEOUT_SECONDS - elapsed_seconds)
                        continue
                if (self._directory / CURRENT_DISK_FILE_NAME).exists():
                    (self._directory / CURRENT_DISK_FILE_NAME).unlink()
                    await self._state_file.update_state()
                admission = decide_admission(self._build_announcement(), peers, len(self._peers))
                if admission is MemberAdmission.DEFER:
                    await self._validate_disk(timeout=None)
                elif admission is not MemberAdmission.WAIT:
                    return admission, peers
                self._log_peers(get_announcements())

    async def _wait_for_own_peers(self, get_announcements: Callable[[], list[Announcement]]) -> list[Announcement]:
        """Peers of another cluster may have a quorum, so etcd is asked nothing until one of its own is heard."""
        while not (peers := select_own_peers(self._state_file.state, get_announcements())):
            self._log_peers(get_announcements())
            await asyncio.sleep(_ADMISSION_POLL_SECONDS)
        state, cluster_ids = self._state_file.state, {peer.state.get_cluster_id() for peer in peers} - {None}
        if state.get_cluster_id() is None and cluster_ids - {state.cluster_id}:
            await self._state_file.update_state(cluster_id=cluster_ids.pop())
        return peers

    def _log_peers(self, peers: list[Announcement]) -> None:
        own_peers = select_own_peers(self._state_file.state, peers)
        phases = {peer.name: "unreachable" for peer in self._peers}
        phases |= {
            peer.state.name: peer.state.phase.value if peer in own_peers else "another cluster" for peer in peers
        }
        self._log_problem(f"waiting for its peers: {phases}")

    async def _record_bootstrap(self, peers: list[Announcement]) -> None:
        """Adopt the initial members that a peer has recorded, since an empty peer could be a replaced disk."""
        disk_ids = next(
            (peer.state.initial_disk_ids for peer in peers if peer.state.initial_disk_ids),
            [self._state_file.state.disk_id, *(peer.state.disk_id for peer in peers)],
        )
        is_first = all(peer.state.get_cluster_id() is None for peer in peers)
        cluster_id = min(disk_ids) if is_first else self._state_file.state.cluster_id
        await self._state_file.update_state(phase=Phase.BOOTSTRAPPING, initial_disk_ids=disk_ids, cluster_id=cluster_id)

    async def _mark_stale(self, peer_counters: Iterable[Mapping[str, int]]) -> None:
        logger.warning("etcd member %s has an old or empty disk", self._member.name)
        await self._state_file.update_state(phase=Phase.STALE, counters=self._merge_counters(peer_counters))

    def _merge_counters(self, other_counters: Iterable[Mapping[str, int]]) -> dict[str, int]:
        maxima = Counter(self._state_file.state.counters)
        for counters in other_counters:
            maxima |= Counter(counters)
        return dict(maxima)

    async def _should_replace_corrupt_data(self) -> bool:
        """The data is never discarded while the cluster needs this member for a quorum."""
        if self._crash_count < _MAX_CONSECUTIVE_CRASHES:
            return False
        try:
            await find_quorum_member(self._peer_gateways)
        except UnavailableError:
            return False
        return True

    async def _join_as_learner(self, heard_names: set[str]) -> list[EtcdPeer]:
        """Return the members of the cluster. After a crash at any step, the phase STALE repeats all steps."""
        gateway = await find_quorum_member(self._peer_gateways)
        await self._state_file.update_state(phase=Phase.STALE)
        await asyncio.to_thread(self._discard_data)
        self._rejoining_since = min(self._rejoining_since, get_time())
        if get_time() > self._rejoining_since + _ABSENT_LEARNER_TIMEOUT_SECONDS:
            self._rejoining_since = get_time()
            absent_peers = (peer for peer in self._peers if peer.name not in heard_names)
            await remove_learners(gateway, set(map(self._configuration.get_peer_url, absent_peers)))
        peer_urls = await replace_with_learner(gateway, self._configuration.get_peer_url(self._member))
        await self._state_file.update_state(phase=Phase.LEARNER, applied_index=0)
        self._crash_count, self._rejoining_since = 0, math.inf
        logger.warning("etcd member %s rejoins as a learner", self._member.name)
        return [member for member in self._members if self._configuration.get_peer_url(member) in peer_urls]

    def _discard_data(self) -> None:
        """Keep the data of the last voter until the promotion, in case an operator needs it."""
        check_pinned_directories()
        data_directory = self._configuration.data_directory
        if data_directory.exists() and self._discarded_directory.exists():
            shutil.rmtree(data_directory)
        elif data_directory.exists():
            data_directory.rename(self._discarded_directory)
        (self._directory / FORCE_FILE_NAME).unlink(missing_ok=True)
        sync_path(self._directory)

    async def _wait_for_exit(self, arguments: list[str]) -> int:
        """Run etcd and return its exit code. A log that etcd must not start with counts as exit code 1."""
        if await asyncio.to_thread(has_corrupt_frame, self._configuration.data_directory):
            logger.error("the log of etcd member %s has a frame with a wrong size", self._member.name)
            return 1
        async with run_etcd(self._configuration.program.path, arguments) as process:
            return await run_with_background(
                process.wait(),
                self._monitor_process(process),
                self._compare_databases(),
                self._promote_member(),
                self._reset_crash_count(),
            )

    async def _compare_databases(self) -> None:
        """Make this member rejoin once its peers show that its database is corrupt."""
        delay = _MONITOR_INTERVAL_SECONDS
        while True:
            await asyncio.sleep(delay)
            try:
                if await is_member_corrupt(self._member, self._peers, self._client_context, self._move_leadership):
                    logger.error("the database of etcd member %s is corrupt", self._member.name)
                    return await self._state_file.update_state(phase=Phase.STALE)
                delay = _COMPARISON_INTERVAL_SECONDS
            except OSError:  # A member is down, still starting, or to be replaced first.
                delay = min(2 * delay, _COMPARISON_INTERVAL_SECONDS)

    async def _move_leadership(self, peer: EtcdPeer) -> None:
        target = self._peer_gateways[self._peers.index(peer)]
        await transfer_leadership(target, [self._local_gateway, *self._peer_gateways])

    async def _reset_crash_count(self) -> None:
        await asyncio.sleep(_MIN_HEALTHY_UPTIME_SECONDS)
        self._crash_count = 0

    async def _run_process(self, arguments: list[str]) -> None:
        exit_code = await self._wait_for_exit(arguments)
        logger.warning("etcd member %s exited with code %d", self._member.name, exit_code)
        # Neither a signal from outside nor a disk that refuses writes indicates corrupt data.
        is_crash = exit_code >= 0 and await asyncio.to_thread(self._is_disk_writable)
        self._crash_count = self._crash_count + 1 if is_crash else 0

    def _is_disk_writable(self) -> bool:
        return self._can_write_file() and shutil.disk_usage(self._directory).free >= _MIN_FREE_BYTES

    def _can_write_file(self) -> bool:
        """A quota, a file size limit or a read-only mount refuses writes although the disk has free space."""
        probe_path = self._directory / "write-probe"
        try:
            write_file(probe_path, [b"0"])
            probe_path.unlink()
        except OSError:
            return False
        return True

    async def _monitor_process(self, process: asyncio.subprocess.Process) -> None:
        is_voter = False
        while self._state_file.state.phase is not Phase.STALE:
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)
            try:
                # etcd answers only once it has applied an entry that it proposed after its start.
                status = await self._local_gateway.call("maintenance/status", {})
                if (cluster_id := status["header"]["cluster_id"]) != self._state_file.state.etcd_cluster_id:
                    await self._state_file.update_state(etcd_cluster_id=cluster_id)
                if not is_voter and not status.get("isLearner"):
                    await self._record_voter()
                    is_voter = True
                quota_bytes = self._configuration.quota_bytes
                has_alarm = any("NOSPACE" in error for error in status.get("errors", ()))
                if has_alarm or int(status["dbSize"]) >= quota_bytes:
                    await reclaim_space(self._local_gateway, status, quota_bytes)
                await self._increment_counter(int(status["raftAppliedIndex"]))
                for name in (FORCE_FILE_NAME, CURRENT_DISK_FILE_NAME):  # Neither may apply to a later fault.
                    (self._directory / name).unlink(missing_ok=True)
            except OSError as error:
                self._log_problem(error)
        if process.returncode is None:
            process.kill()

    async def _promote_member(self) -> None:
        """Ask the peers, because a learner that has caught up may not answer for another 6 s."""
        peer_url = self._configuration.get_peer_url(self._member)
        while True:
            await asyncio.sleep(_ADMISSION_POLL_SECONDS)
            try:
                is_member = await promote_learner(await find_quorum_member(self._peer_gateways), peer_url)
                if not is_member and self._state_file.state.phase is Phase.LEARNER:
                    # A learner with an empty log contacts no peer, so its etcd would never learn of its removal.
                    await self._state_file.update_state(phase=Phase.STALE)
                return
            except OSError as error:  # includes UnavailableError and a full disk
                self._log_problem(error)

    async def _record_voter(self) -> None:
        (self._directory / FORCE_FILE_NAME).unlink(missing_ok=True)
        if self._state_file.state.phase is not Phase.STALE:
            await self._state_file.update_state(phase=Phase.VOTER)
            logger.info("etcd member %s votes", self._member.name)
        await asyncio.to_thread(shutil.rmtree, self._discarded_directory, ignore_errors=True)

    async def _increment_counter(self, applied_index: int) -> None:
        """A higher counter in etcd is adopted: a member that answers has caught up, and a quorum may now need it."""
        name = self._member.name
        counters = self._merge_counters([committed := await self._read_counters()])
        counters[name] = counters.get(name, 0) + 1
        await self._state_file.update_state(counters=counters, applied_index=applied_index)
        # These include the peers' counters after a forced recovery.
        raised_names = Counter(counters) - Counter(committed)
        await self._store.transact({}, {_COUNTER_PREFIX + key: b"%d" % counters[key] for key in raised_names})

    async def _read_counters(self) -> dict[str, int]:
        entries = await self._store.get_prefix(_COUNTER_PREFIX)
        return {key.removeprefix(_COUNTER_PREFIX): int(value) for key, value in entries.items()}
