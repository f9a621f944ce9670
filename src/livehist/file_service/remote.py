"""Calls to the file service or sub-master on another node."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any

from livehist.errors import LivehistError, ReadError
from livehist.events.index.block_ranges import unpack_buffers
from livehist.model.catalog_messages import CheckStamps, FileRead, ProbeFileService, ReadIndex, ReadRanges
from livehist.model.codec import Buffer, encode
from livehist.model.credentials import Requester
from livehist.model.derived import is_derived_root
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.model.message import Message
from livehist.tasks import run_with_background
from livehist.transport.interface import Network

READ_TIMEOUT = 20.0
SCAN_STEP_TIMEOUT = 3600.0
PROBE_INTERVAL = 1.0
PROBE_TIMEOUT = 10.0
DERIVED_PROBE_TIMEOUT = 3.0  # A derived file has a second copy in its site, so the failover is cheap.

_NO_REQUESTER = Requester()


async def request_read(
    network: Network, address: str, message: FileRead | CheckStamps, payload: Buffer, **options: Any
) -> Buffer:
    """`options` are those of `Network.call`."""
    try:
        if is_derived_root(message.root):
            return await call_with_probes(
                network, address, message, payload, ProbeFileService(), READ_TIMEOUT, DERIVED_PROBE_TIMEOUT, **options
            )
        return (await network.call(address, message, [payload], timeout=READ_TIMEOUT, **options)).payload
    except ReadError:
        raise
    except LivehistError as error:
        subject = "" if isinstance(message, CheckStamps) else f"{message.file.name} "
        raise ReadError(f"cannot read {subject}from storage root {message.root}: {error}") from error


async def read_remote_ranges(
    network: Network,
    address: str,
    root: str,
    file: FileRecord,
    ranges: Sequence[tuple[int, int]],
    requester: Requester = _NO_REQUESTER,
) -> Buffer:
    """Return the concatenation of the (offset, size) `ranges` of `file` under the storage root named `root`."""
    return await request_read(network, address, ReadRanges(root, file, requester), encode(ranges))


async def read_remote_index(
    network: Network, address: str, root: str, file: FileRecord, prediction: ColumnPrediction
) -> list[Buffer]:
    return unpack_buffers(await request_read(network, address, ReadIndex(root, file, prediction), b""))


async def call_with_probes(
    network: Network,
    address: str,
    message: Message,
    payload: Buffer,
    probe: Message,
    timeout: float = SCAN_STEP_TIMEOUT,
    probe_timeout: float = PROBE_TIMEOUT,
    **options: Any,
) -> Buffer:
    """Return the response's payload of a call that may take minutes. Raise `UnavailableError` once `probe` fails."""

    async def send_probes() -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL)
            await network.call(address, probe, timeout=probe_timeout)

    call = network.call(address, message, [payload], timeout=timeout, **options)
    return (await run_with_background(call, send_probes())).payload


async def fetch_url_index(
    fetch_artifacts: Callable[[list[str]], Awaitable[Mapping[str, bytes]]], file: FileRecord
) -> bytes:
    """Return the index that the masters store for `file`, or no bytes if they have none or are unreachable."""
    if file.index_digest:
        with contextlib.suppress(LivehistError):
            return (await fetch_artifacts([file.index_digest]))[file.index_digest]
    return b""
