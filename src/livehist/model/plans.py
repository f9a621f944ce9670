"""What determines a query's chunk plan. Masters and clients cache plans under it."""

from collections.abc import Sequence
from typing import Self

from msgspec import Struct

from livehist.model.chunks import ChunkPlan
from livehist.model.files import DatasetInfo, Manifest
from livehist.model.queries import QueryOptions


class PlanKey(Struct, frozen=True, array_like=True):
    dataset_names: tuple[str, ...]
    manifest_blobs: tuple[str, ...]
    chunk_size: int
    max_events: int | None
    fraction: float | None
    sample: float | None
    version: int
    empty_files: bool = False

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
        )

    def build_plan(self, manifests: Sequence[Manifest]) -> ChunkPlan:
        """`manifests` are the contents of `manifest_blobs`."""
        files = {name: manifest.files for name, manifest in zip(self.dataset_names, manifests, strict=True)}
        return ChunkPlan(
            files, self.chunk_size, self.max_events, self.fraction, self.sample, self.version, self.empty_files
        )
