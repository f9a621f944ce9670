"""What determines a query's chunk plan. Masters and clients cache plans under it."""

from collections.abc import Sequence
from typing import Self

from msgspec import Struct

from livehist.model.chunks import ChunkPlan
from livehist.model.file_table import FileTable
from livehist.model.files import DatasetInfo
from livehist.model.queries import QueryOptions

TINY_FILE_EVENT_COUNT = 2_000
MIN_TINY_FILE_COUNT = 100


class PlanKey(Struct, frozen=True, array_like=True):
    dataset_names: tuple[str, ...]
    manifest_blobs: tuple[str, ...]
    chunk_size: int
    max_events: int | None
    fraction: float | None
    sample: float | None
    version: int
    empty_files: bool = False
    join_files: bool = False

    @classmethod
    def from_query(cls, datasets: Sequence[DatasetInfo], options: QueryOptions) -> Self:
        names, blobs = tuple(item.name for item in datasets), tuple(item.manifest_blob for item in datasets)
        return cls(
            names,
            blobs,
            options.chunk_size,
            options.max_events,
            options.fraction,
            options.sample,
            options.plan_version,
            options.empty_files,
            options.join_files,
        )

    def build_plan(self, manifests: Sequence[FileTable]) -> ChunkPlan:
        """`manifests` are the contents of `manifest_blobs`."""
        files = dict(zip(self.dataset_names, manifests, strict=True))
        limits = self.max_events, self.fraction, self.sample
        return ChunkPlan(files, self.chunk_size, *limits, self.version, self.empty_files, self.join_files)


def suggest_joining(datasets: Sequence[DatasetInfo], options: QueryOptions) -> str | None:
    """Return a line for the timeline of a query whose calls probably cost more than their events."""
    tiny_datasets = [item for item in datasets if 0 < item.event_count < TINY_FILE_EVENT_COUNT * item.file_count]
    file_count = sum(item.file_count for item in tiny_datasets)
    if options.join_files or file_count < max(MIN_TINY_FILE_COUNT, 2 * len(tiny_datasets)):
        return None
    mean_count = sum(item.event_count for item in tiny_datasets) // file_count
    return f"{file_count:,} files have {mean_count:,} events on average; join_files=True would need fewer calls"
