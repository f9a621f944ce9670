"""Reads a blob from the first master that can provide it."""

import asyncio

from livehist.errors import InvalidRequestError, ProtocolError, UnavailableError
from livehist.model.codec import Buffer
from livehist.storage.blobs.names import SMALL_BLOB_BYTES, BlobProperties, hash_content, parse_blob_name
from livehist.storage.blobs.replica import REPLICA_ERRORS, Replica

_MIN_HEDGE_DELAY_SECONDS = 1.0
_LOCAL_DISK_BYTES_PER_SECOND = 50e6


async def read_from_any_replica(name: str, local: Replica, peers: list[Replica]) -> Buffer:
    """Read from `local`, and also from `peers` once that read has failed or is late."""
    properties = parse_blob_name(name)
    if properties is None:
        raise InvalidRequestError(f"{name[:250]!r} is not the name of a replicated blob")
    reads = {asyncio.create_task(local.read_blob(name)): local}
    has_unread_peers = bool(peers)
    hedge_delay = _MIN_HEDGE_DELAY_SECONDS + properties.byte_count / _LOCAL_DISK_BYTES_PER_SECOND
    failures = []
    try:
        while reads:
            await asyncio.wait(
                reads, timeout=hedge_delay if has_unread_peers else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in [task for task in reads if task.done()]:
                replica = reads.pop(task)
                try:
                    return task.result()
                except REPLICA_ERRORS as error:
                    failures.append(f"{replica.address}: {error}")
            if has_unread_peers:
                has_unread_peers, transfer_lock = False, asyncio.Lock()
                for peer in peers:
                    reads[asyncio.create_task(_fetch_blob(peer, name, properties, transfer_lock))] = peer
    finally:
        for task in reads:
            task.cancel()
    raise UnavailableError(f"no reachable master has blob {name}: {'; '.join(failures)}")


async def _fetch_blob(peer: Replica, name: str, properties: BlobProperties, transfer_lock: asyncio.Lock) -> Buffer:
    """Only the holder of `transfer_lock` transfers a large blob, and it keeps the lock on success."""
    if properties.byte_count <= SMALL_BLOB_BYTES:
        async with peer.small_read_permits:
            return await _read_verified_blob(peer, name, properties.checksum)
    await peer.count_blobs()  # an unresponsive peer never gets the lock
    await transfer_lock.acquire()
    try:
        return await _read_verified_blob(peer, name, properties.checksum)
    except REPLICA_ERRORS:
        transfer_lock.release()
        raise


async def _read_verified_blob(peer: Replica, name: str, checksum: int) -> Buffer:
    content = await peer.read_blob(name)
    if await hash_content([content]) != checksum:
        raise ProtocolError(f"the content of blob {name} does not match the checksum in its name")
    return content
