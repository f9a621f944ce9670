"""The inputs of a query that have no event to process. The cluster and `run_local` share this.

Only a call of the analysis shows which data sets it writes for such an input, and those must not keep earlier rows. So
a query that writes derived data, or has no chunk at all, ends with one call on no events for each such input. Only its
derived files count, and it may raise.
"""

from livehist.catalog.derived import build_dataset_name
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.derived import PartsByTarget
from livehist.model.files import FileRecord


def list_empty_inputs(plan: ChunkPlan, parts_by_target: PartsByTarget) -> list[str]:
    """Return the names of those that need a call, given the outputs of all chunks of `plan`."""
    if plan.all_chunks and not parts_by_target:
        return []
    return [name for name, chunks in plan.chunks_by_dataset.items() if not chunks]


def list_skipped_inputs(plan: ChunkPlan, parts_by_target: PartsByTarget) -> set[str]:
    """Return the inputs with chunks of which none has written derived data, as after a return for lack of rows."""
    sources = {target.source for target in parts_by_target}
    return {name for name, chunks in plan.chunks_by_dataset.items() if chunks and name not in sources}


def build_empty_chunks(plan: ChunkPlan, file_by_input: dict[str, FileRecord]) -> list[Chunk]:
    """Their indexes and ranks follow those of `plan`."""
    items = enumerate(file_by_input.items(), start=len(plan.all_chunks))
    return [Chunk(index, index, name, file, 0, 0) for index, (name, file) in items]


def add_new_datasets(parts_by_target: PartsByTarget, new_parts: PartsByTarget, owner: str) -> PartsByTarget:
    """Ignore the `new_parts` of data sets that are written anyway."""
    names = {build_dataset_name(target, owner) for target in parts_by_target}
    return parts_by_target | {
        target: parts for target, parts in new_parts.items() if build_dataset_name(target, owner) not in names
    }


def describe_stale_dataset(name: str, input_name: str) -> str:
    return (
        f"the data set {name!r} would keep its earlier rows: {input_name!r} now has no event to process, and the "
        "analysis wrote nothing when it was called without events; make it accept that call, or delete that data set"
    )


def describe_skipped_dataset(name: str, input_name: str) -> str:
    return (
        f"the data set {name!r} would keep its earlier rows while others of the same run are replaced: the analysis "
        f"wrote nothing for {input_name!r}; return its Snapshot even if that has no rows, omit that input, or delete "
        "that data set"
    )
