"""Calls to the file service or sub-master on another node."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence

from livehist.errors import LivehistError, ReadError
from livehist.model.catalog_messages import ReadIndex, ReadIndexAndBlocks, ReadRanges
from livehist.model.codec import Buffer, encode
from livehist.model.files import ColumnPrediction, FileRecord
from livehist.model.message import Message
from livehist.transport.interface import Network

MAX_READ_BYTES = 32 << 20
MAX_RANGE_COUNT = 16_384
READ_TIMEOUT = 20.0
SCAN_STEP_TIMEOUT = 3600.0
PROBE_INTERVAL = 1.0
PROBE_TIMEOUT = 10.0


def _split_ranges(ranges: Sequence[tuple[int, int]]) -> Iterator[list[tuple[int, int]]]:
    """Yield groups within `MAX_READ_BYTES` and `MAX_RANGE_COUNT` that hold the bytes of `ranges` in order."""
    group: list[tuple[int, int]] = []
    free_bytes = MAX_READ_BYTES
    for offset, size in ranges:
        while size > 0:
            if free_bytes == 0 or len(group) == MAX_RANGE_COUNT:
                yield group
                group, free_bytes = [], MAX_READ_BYTES
            part_size = min(size, free_bytes)
            group.append((int(offset), int(part_size)))
            offset, size, free_bytes = offset + part_size, size - part_size, free_bytes - part_size
    yield group


async def _read(
    network: Network, address: str, message: ReadRanges | ReadIndex | ReadIndexAndBlocks, payload: list[Buffer]
) -> Buffer:
    try:
        return (await network.call(address, message, payload, timeout=READ_TIMEOUT)).payload
    except ReadError:
        raise
    except LivehistError as error:
        raise ReadError(f"cannot read {message.file.name} from storage root {message.root}: {error}") from error


async def read_remote_ranges(
    network: Network, address: str, root: str, file: FileRecord, ranges: Sequence[tuple[int, int]]
) -> Buffer:
    """Return the concatenation of the (offset, size) `ranges` of `file` under the storage root named `root`."""
    parts = [await _read(network, address, ReadRanges(root, file), [encode(group)]) for group in _split_ranges(ranges)]
    content = parts[0] if len(parts) == 1 else bytearray().join(parts)
    if len(content) != (expected_size := sum(size for _, size in ranges)):
        raise ReadError(f"storage root {root} returned {len(content)} bytes of {file.name}, expected {expected_size}")
    return content


async def read_remote_index(
    network: Network, address: str, root: str, file: FileRecord, prediction: ColumnPrediction | None = None
) -> Buffer | None:
    message = ReadIndex(root, file) if prediction is None else ReadIndexAndBlocks(root, file, prediction)
    return await _read(network, address, message, []) or None


async def call_with_probes(network: Network, address: str, message: Message, payload: Buffer, probe: Message) -> Buffer:
    """Return the response's payload of a call that may take minutes. Raise `UnavailableError` once `probe` fails."""

    async def send_probes() -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL)
            await network.call(address, probe, timeout=PROBE_TIMEOUT)

    call = asyncio.create_task(network.call(address, message, [payload], timeout=SCAN_STEP_TIMEOUT))
    probes = asyncio.create_task(send_probes())
    try:
        await asyncio.wait([call, probes], return_when=asyncio.FIRST_COMPLETED)
        if not call.done():
            probes.result()
        return call.result().payload
    finally:
        call.cancel()
        probes.cancel()
        await asyncio.gather(call, probes, return_exceptions=True)


async def fetch_url_index(
    fetch_artifacts: Callable[[list[str]], Awaitable[Mapping[str, bytes]]], file: FileRecord
) -> bytes:
    """Return the index that the masters store for `file`, or no bytes if they have none or are unreachable."""
    if file.index_digest:
        with contextlib.suppress(LivehistError):
            return (await fetch_artifacts([file.index_digest]))[file.index_digest]
    return b""
