"""The inputs of a query that have no event to process. The cluster and `run_local` share this.

Only a call of the analysis shows which data sets it writes for such an input, and those must not keep earlier rows. So
a query that writes derived data, or has no chunk at all, ends with one call on no events for each such input. Only its
derived files count, and it may raise.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from livehist.catalog.derived import build_dataset_name
from livehist.catalog.sibling_skims import Siblings
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.derived import PartsByTarget, Target
from livehist.model.files import FileRecord


def list_empty_inputs(plan: ChunkPlan, parts_by_target: PartsByTarget) -> list[str]:
    """Return the names of those that need a call, given the outputs of all chunks of `plan`."""
    if plan.all_chunks and not parts_by_target:
        return []
    return [name for name, chunks in plan.chunks_by_dataset.items() if not chunks]


def _list_name_patterns(name: str, input_name: str) -> set[tuple[str, str]]:
    """Return the text before and after each occurrence of `input_name` in `name`."""
    starts = (index for index in range(len(name)) if name.startswith(input_name, index))
    return {(name[:start], name[start + len(input_name) :]) for start in starts}


class SkippedInputs:
    """Finds the skims that a query omits for some of its `input_names`, as after a return for lack of rows."""

    def __init__(self, input_names: Iterable[str], targets: Collection[Target], siblings: Siblings) -> None:
        self._siblings = siblings
        self._input_names = set(input_names)
        writers = {target.source for target in targets if target.kind != "files"}
        self._silent_names = self._input_names - writers if writers else set()
        skims = [target for target in targets if target.kind == "snapshot"]
        written_pairs = {(target.source, target.name) for target in skims}
        self._omitted_names = siblings.list_omitted_names(Counter(source for source, _ in written_pairs))
        self._patterns = {pattern for target in skims for pattern in _list_name_patterns(target.name, target.source)}

    def is_stale(self, name: str, source_names: Collection[str]) -> bool:
        """Return whether the data set `name`, which the query does not write, belongs with those that it does.

        That is so if one query has written both, or if their names differ only in that of the input.
        """
        if name in self._omitted_names:
            return True
        if self._siblings.has_replaced_sibling(name) and self._silent_names.issuperset(source_names):
            return True
        sources = source_names if len(source_names) == 1 and self._input_names.issuperset(source_names) else ()
        return any(self._patterns & _list_name_patterns(name, source) for source in sources)


def build_empty_chunks(plan: ChunkPlan, file_by_input: dict[str, FileRecord]) -> list[Chunk]:
    """Their indexes and ranks follow those of `plan`."""
    return [
        Chunk(plan.undivided_count + position, plan.next_rank + position, name, file, 0, 0)
        for position, (name, file) in enumerate(file_by_input.items())
    ]


def add_new_datasets(parts_by_target: PartsByTarget, new_parts: PartsByTarget, owner: str) -> PartsByTarget:
    """Ignore the `new_parts` of data sets that are written anyway."""
    names = {build_dataset_name(target, owner) for target in parts_by_target}
    return parts_by_target | {
        target: parts for target, parts in new_parts.items() if build_dataset_name(target, owner) not in names
    }


def omits_empty_skims(input_name: str, targets: Iterable[Target], empty_targets: Iterable[Target] | None) -> bool:
    """Return whether the analysis that wrote `targets` returns a skim of `input_name` only if that has rows.

    `empty_targets` are those of its call on no events of that input. If that has raised, nothing is known.
    """
    names = {target.name for target in targets if (target.kind, target.source) == ("snapshot", input_name)}
    return empty_targets is not None and not names.issubset(target.name for target in empty_targets)


def describe_omitted_skim(name: str) -> str:
    return (
        f"the data set {name!r} would keep its earlier rows while others that were written with it are replaced. The "
        "analysis omits a Snapshot without rows, so this one may now be empty; return each Snapshot even if it has "
        "no rows, which also shows that the analysis no longer writes this one, or delete that data set"
    )


def describe_stale_dataset(name: str, input_name: str) -> str:
    return (
        f"the data set {name!r} would keep its earlier rows: {input_name!r} now has no event to process, and the "
        "analysis wrote nothing when it was called without events, so it may be that data set's writer; make it "
        "accept that call, for example with `if not len(events): return {}` if it writes no data set"
    )


def describe_skipped_dataset(name: str, input_name: str) -> str:
    return (
        f"the data set {name!r} would keep its earlier rows while others like it are written: the analysis "
        f"did not return it for {input_name!r}; return its Snapshot even if that has no rows, query that input "
        "separately, or delete that data set"
    )
