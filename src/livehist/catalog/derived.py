"""Turns the parts that a query has saved into the files of new data sets. The cluster and `run_local` share this."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from livehist.catalog.part_types import TypeTemplates, omit_empty_parts
from livehist.errors import OutputError
from livehist.model.derived import DerivedPart, PartsByTarget, Target
from livehist.model.derived_messages import CombineParts
from livehist.model.files import FileRecord
from livehist.model.queries import Job

# Combining decodes and encodes every row again, which a larger part does not repay.
SMALL_PART_BYTES = 2 << 20
MAX_COMBINED_BYTES = 32 << 20
MAX_COMBINED_ROW_COUNT = 1_000_000
MAX_COMBINED_PART_COUNT = 64  # One executor reads them in turn, while the query waits.


class Product(NamedTuple):
    """The parts of one new data set, in sequential order. Its `targets` differ in their source."""

    targets: list[Target]
    parts: list[DerivedPart]


class PartGroup(NamedTuple):
    """Neighboring parts that may be combined into one file, whose types also fit those of `templates`."""

    target: Target
    parts: tuple[DerivedPart, ...]
    templates: tuple[DerivedPart, ...]

    @property
    def needs_combination(self) -> bool:
        return len(self.parts + self.templates) > 1

    def build_request(self, job: Job) -> CombineParts:
        return CombineParts(job, self.target, self.parts + self.templates)


def build_dataset_name(target: Target, owner: str) -> str:
    return f"{target.source}+{owner}+{target.name}" if target.kind == "friend" else target.name


def group_targets(targets: Iterable[Target], owner: str) -> dict[str, list[Target]]:
    """Return `targets` by the name of their data set."""
    targets_by_name: dict[str, list[Target]] = {}
    for target in sorted(targets):
        group = targets_by_name.setdefault(name := build_dataset_name(target, owner), [])
        if group and group[0].kind != target.kind:
            raise OutputError(f"outputs of the kinds {group[0].kind} and {target.kind} both write {name!r}")
        group.append(target)
    return targets_by_name


def check_trees(parts_by_target: PartsByTarget) -> None:
    """Raise `OutputError` if the chunks of one source, on whichever executors, wrote two trees to one data set."""
    for target, parts in parts_by_target.items():
        if len(trees := sorted({part.encoding.tree for part in parts if part.encoding})) > 1:
            raise OutputError(
                f"data set {target.name!r} would count the rows of both trees {trees[0]!r} and {trees[1]!r} as events; "
                "give each tree its own dataset"
            )


def group_products(parts_by_target: PartsByTarget, owner: str) -> dict[str, Product]:
    products = {}
    for name, targets in group_targets(parts_by_target, owner).items():
        parts = (part for target in targets for part in parts_by_target[target])
        products[name] = Product(targets, omit_empty_parts(sorted(parts, key=lambda part: part.file.name)))
    return products


def _can_extend(group: list[DerivedPart], part: DerivedPart, is_friend: bool) -> bool:
    last, files = group[-1], [item.file for item in (*group, part)]
    return (
        part.encoding is not None
        and (part.encoding, part.type_key) == (last.encoding, last.type_key)
        and (not is_friend or (part.source_key, part.start) == (last.source_key, last.start + last.file.entry_count))
        and max(last.file.size, part.file.size) < SMALL_PART_BYTES
        and len(files) <= MAX_COMBINED_PART_COUNT
        and sum(file.size for file in files) <= MAX_COMBINED_BYTES
        and sum(file.entry_count for file in files) <= MAX_COMBINED_ROW_COUNT
    )


def group_small_parts(product: Product) -> list[PartGroup]:
    """Only neighbors are combined, so that the order of the rows does not depend on the schedule."""
    target, groups = product.targets[0], list[list[DerivedPart]]()
    for part in product.parts:
        if groups and _can_extend(groups[-1], part, target.kind == "friend"):
            groups[-1].append(part)
        else:
            groups.append([part])
    templates = TypeTemplates(product.parts)
    return [PartGroup(target, tuple(parts), tuple(templates.list_templates(parts[0]))) for parts in groups]


def list_group_files(group: PartGroup, combined_file: FileRecord | None) -> list[FileRecord]:
    """Return what the data set has for `group`: `combined_file` if there is one, and else the files of its parts."""
    parts = group.parts if combined_file is None else [replace(group.parts[0], file=combined_file)]
    is_friend = group.target.kind == "friend"
    return [replace(part.file, alignment=(part.source_key, part.start)) if is_friend else part.file for part in parts]
