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
from livehist.transport.interface import Network, Response

READ_TIMEOUT = 20.0
SCAN_STEP_TIMEOUT = 3600.0
PROBE_INTERVAL = 1.0
PROBE_TIMEOUT = 10.0
DERIVED_PROBE_TIMEOUT = 3.0  # A derived file has a second copy in its site, so the failover is cheap.

_NO_REQUESTER = Requester()


async def request_read(
    network: Network, address: str, message: FileRead | CheckStamps, payload: Buffer, **options: Any
) -> Response:
    """`options` are those of `Network.call`."""
    call = network.call(address, message, [payload], timeout=READ_TIMEOUT, **options)
    try:
        if is_derived_root(message.root):
            return await run_with_background(
                call, _send_probes(network, address, ProbeFileService(), DERIVED_PROBE_TIMEOUT)
            )
        return await call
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
    return (await request_read(network, address, ReadRanges(root, file, requester), encode(ranges))).payload


async def read_remote_index(
    network: Network, address: str, root: str, file: FileRecord, prediction: ColumnPrediction
) -> list[Buffer]:
    return unpack_buffers((await request_read(network, address, ReadIndex(root, file, prediction), b"")).payload)


async def call_with_probes(
    network: Network,
    address: str,
    message: Message,
    payload: Buffer,
    probe: Message,
    timeout: float = SCAN_STEP_TIMEOUT,
    probe_timeout: float = PROBE_TIMEOUT,
) -> Buffer:
    """Return the response's payload of a call that may take minutes. Raise `UnavailableError` once `probe` fails."""
    call = network.call(address, message, [payload], timeout=timeout)
    return (await run_with_background(call, _send_probes(network, address, probe, probe_timeout))).payload


async def _send_probes(network: Network, address: str, probe: Message, timeout: float) -> None:
    while True:
        await asyncio.sleep(PROBE_INTERVAL)
        await network.call(address, probe, timeout=timeout)


async def fetch_url_index(
    fetch_artifacts: Callable[[list[str]], Awaitable[Mapping[str, bytes]]], file: FileRecord
) -> bytes:
    """Return the index that the masters store for `file`, or no bytes if they have none or are unreachable."""
    if file.index_digest:
        with contextlib.suppress(LivehistError):
            return (await fetch_artifacts([file.index_digest]))[file.index_digest]
    return b""
