"""Opens the metadata store that a master's configuration selects.

The etcd modules are imported on use, so that other nodes start without aiohttp.
"""

import functools
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from msgspec.structs import asdict

from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.deploy.config import EtcdConfig, ExternalEtcdConfig, MasterConfig
from livehist.errors import InvalidRequestError
from livehist.model.node_messages import GetMasterState
from livehist.storage.interface import MetadataStore
from livehist.storage.metadata.election import HangDetector, RenewalRunner, SendRenewals
from livehist.storage.metadata.sqlite import SqliteStore
from livehist.tasks import run_in_own_loop
from livehist.transport.interface import Network

if TYPE_CHECKING:
    from livehist.storage.etcd.external import ExternalEtcdStore
    from livehist.storage.etcd.member import EtcdMember
    from livehist.storage.etcd.store import EtcdStore

# What each kind of store keeps in the state directory.
_SQLITE_NAME, _ETCD_NAME, _EXTERNAL_ETCD_NAME = _STORE_NAMES = ("metadata.sqlite", "etcd", "external-etcd-id")


class OpenedStore(NamedTuple):
    """The node must run each of `services` for as long as it uses `store`."""

    store: MetadataStore
    services: list[Callable[[], Coroutine[Any, Any, None]]]
    run_renewals: RenewalRunner | None = None
    can_vote: Callable[[], Awaitable[bool]] | None = None
    has_own_quorum: Callable[[], Awaitable[bool]] | None = None
    is_rejoining: Callable[[], bool] = bool
    is_host_silent: Callable[[str], bool] = lambda _: False
    run_hang_detector: HangDetector | None = None


async def open_metadata_store(config: MasterConfig, network: Network, resources: AsyncExitStack) -> OpenedStore:
    """`resources` closes the store."""
    name = _ETCD_NAME if config.etcd else _EXTERNAL_ETCD_NAME if config.external_etcd else _SQLITE_NAME
    _check_state_directory(path := Path(config.state_directory, name))
    if config.etcd:
        member = _create_etcd_member(config.name, config.etcd, path)
        resources.push_async_callback((member_store := member.create_store()).close)
        run_renewals = functools.partial(_run_renewals_in_thread, member.create_store)
        return OpenedStore(
            member_store,
            [member.run],
            run_renewals,
            member.can_vote,
            member.has_own_quorum,
            member.is_rejoining,
            member.is_peer_silent,
            member.create_hang_detector(),
        )
    if config.external_etcd:
        create_store = functools.partial(_create_external_store, config.external_etcd, path)
        resources.push_async_callback((external_store := create_store()).close)
        await external_store.open(
            config.master_addresses,
            config.address,
            lambda address: network.call(address, GetMasterState(), timeout=CALL_TIMEOUT_SECONDS),
        )
        return OpenedStore(external_store, [], functools.partial(_run_renewals_in_thread, create_store))
    resources.push_async_callback((sqlite_store := SqliteStore(path)).close)
    return OpenedStore(sqlite_store, [])


async def _run_renewals_in_thread(
    create_store: Callable[[], "EtcdStore | ExternalEtcdStore"], send_renewals: SendRenewals
) -> str:
    """Give the lease its own event loop and connections, so that users' work cannot delay its renewal."""

    async def connect_and_send() -> str:
        store = create_store()
        try:
            return await send_renewals(store)
        finally:
            await store.close()

    return await run_in_own_loop(connect_and_send)


def _check_state_directory(store_path: Path) -> None:
    """With an empty metadata store, the master would delete every blob as unreferenced."""
    for path in map(store_path.with_name, _STORE_NAMES):
        if path != store_path and path.exists():
            raise InvalidRequestError(
                f"{path} belongs to a cluster with a different number of masters or another metadata store"
            )
    blob_directory = store_path.with_name("blobs")
    is_empty = not (store_path.exists() and store_path.stat().st_size)
    if store_path.name != _ETCD_NAME and is_empty and any(blob_directory.glob("[!.]*")):  # A member rejoins instead.
        raise InvalidRequestError(
            f"{store_path} is missing or empty; restore it, or delete {blob_directory} to start an empty cluster"
        )


def _create_etcd_member(name: str, config: EtcdConfig, data_directory: Path) -> "EtcdMember":
    from livehist.storage.etcd.member import EtcdMember, EtcdPeer, EtcdTlsFiles

    peers = [EtcdPeer(**asdict(member)) for member in config.members]
    tls = EtcdTlsFiles(**asdict(config.tls))
    return EtcdMember(name, peers, data_directory, tls, listen_peer_port=config.listen_peer_port)


def _create_external_store(config: ExternalEtcdConfig, id_path: Path) -> "ExternalEtcdStore":
    from livehist.storage.etcd.external import ExternalEtcdStore
    from livehist.storage.etcd.process import EtcdTlsFiles
    from livehist.storage.etcd.store import EtcdStore

    context = EtcdTlsFiles(**asdict(config.tls)).create_context(is_server=False)
    return ExternalEtcdStore(EtcdStore(config.list_addresses(), context), config.key_prefix, id_path)
