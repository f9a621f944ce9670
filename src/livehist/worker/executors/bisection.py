"""Halves a chunk that does not fit in memory, and joins its parts under one coverage bit."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from livehist.errors import OutputError
from livehist.model import failures
from livehist.model.chunks import Chunk
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.nodes.parts import MAX_PART_COUNT
from livehist.tasks import run_in_thread_if_large
from livehist.worker.executors.interface import RunResult

RunRanges = Callable[[list[Chunk], int | None], Awaitable[RunResult]]  # Takes chunks, or one part and its index.

# If even a quarter does not fit, one entry is tried: an analysis with a huge table then fails without 15 more halvings.
_PROBE_DEPTH = 2


async def run_with_bisection(chunks: list[Chunk], splits: Splits, run_ranges: RunRanges) -> RunResult:
    """Run whole chunks, or else only the first one that needs splits. New splits are added to `splits`."""
    if chunk := next((chunk for chunk in chunks if chunk.index in splits), None):
        return await _run_parts(chunk, splits, run_ranges, RunResult())
    result = await run_ranges(chunks, None)
    if result.is_oversized:
        chunk = next(chunk for chunk in chunks if chunk.index == result.failures[-1].chunk_index)
        if entries := _halve_range(chunk, ()):
            splits[chunk.index] = entries
            result.usage.chunk_count -= 1
            return await _run_parts(chunk, splits, run_ranges, result)
    return result


def _halve_range(part: Chunk, entries: tuple[int, ...]) -> tuple[int, ...] | None:
    """Split at the middle event, so that no part of a chunk with selected entries is empty."""
    event_entries = part.list_entries()
    if len(event_entries) < 2 or len(entries) + 1 >= MAX_PART_COUNT:
        return None
    return tuple(sorted([*entries, event_entries[len(event_entries) // 2]]))


async def _run_parts(chunk: Chunk, splits: Splits, run_ranges: RunRanges, total: RunResult) -> RunResult:
    """Add the usage and text of the parts to `total`, and give it their partial if all of them succeed."""

    async def run_part(part: Chunk) -> RunResult:
        result = await run_ranges([part], part_index)
        total.usage.add(replace(result.usage, chunk_count=0))
        total.printed_text += result.printed_text
        total.failures = result.failures
        return result

    entries = splits[chunk.index]  # Read only once: another run of this chunk may replace the item.
    partial, part_index = None, 0
    total.usage.chunk_count += 1
    while part_index <= len(entries):
        start, stop = [chunk.start, *entries, chunk.stop][part_index : part_index + 2]
        result = await run_part(part := replace(chunk, start=start, stop=stop))
        if result.is_oversized:
            needs_probe = part_index == 0 and len(entries) == _PROBE_DEPTH
            if needs_probe and (await run_part(replace(part, stop=start + 1))).is_oversized:
                return total
            total.failures = result.failures
            if new_entries := _halve_range(part, entries):
                entries = splits[chunk.index] = new_entries
                continue
        if result.partial is None:
            if result.printed_text and not (result.usage.chunk_count or result.failures):
                total.usage.chunk_count -= 1  # A startup error, such as a full derived store, is no attempt.
            return total
        if partial is None:
            partial = result.partial
        else:
            try:
                await run_in_thread_if_large(partial.byte_count, partial.merge_contents, result.partial)
            except OutputError as error:
                total.failures = [failures.build_user_failure(chunk, error, "")]
                return total
        part_index += 1
    assert partial is not None
    partial.splits = {chunk.index: entries}
    return RunResult(partial, [], total.usage, total.printed_text)
