"""Turns the parts that a query has saved into the files of new data sets. The cluster and `run_local` share this."""

import itertools
from collections.abc import Callable, Coroutine
from typing import NamedTuple

from msgspec.structs import replace

from livehist.catalog.part_types import TypeTemplates, omit_empty_parts
from livehist.model.derived import DerivedPart, PartsByTarget, Target
from livehist.model.files import FileRecord
from livehist.tasks import run_all, run_gil_bound

# Combining decodes and encodes every row again, which a larger part does not repay.
SMALL_PART_BYTES = 2 << 20
MAX_COMBINED_BYTES = 32 << 20
MAX_COMBINED_ROW_COUNT = 1_000_000
MAX_COMBINED_PART_COUNT = 64  # One executor reads them in turn, while the query waits.

# Returns None if the parts have to stay as they are.
Combine = Callable[[Target, list[DerivedPart]], Coroutine[None, None, FileRecord | None]]


class Product(NamedTuple):
    """The parts of one new data set, in sequential order. Its `targets` differ in their source."""

    targets: list[Target]
    parts: list[DerivedPart]


def build_dataset_name(target: Target, owner: str) -> str:
    return f"{target.source}+{owner}+{target.name}" if target.kind == "friend" else target.name


def group_products(parts_by_target: PartsByTarget, owner: str) -> dict[str, Product]:
    products: dict[str, Product] = {}
    for target in sorted(parts_by_target):
        product = products.setdefault(build_dataset_name(target, owner), Product([], []))
        product.targets.append(target)
        product.parts.extend(parts_by_target[target])
    for product in products.values():
        product.parts[:] = omit_empty_parts(sorted(product.parts, key=lambda part: part.file.name))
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


def _group_small_parts(parts: list[DerivedPart], is_friend: bool) -> list[list[DerivedPart]]:
    """Only neighbors are combined, so that the order of the rows does not depend on the schedule."""
    groups: list[list[DerivedPart]] = []
    for part in parts:
        if groups and _can_extend(groups[-1], part, is_friend):
            groups[-1].append(part)
        else:
            groups.append([part])
    return groups


async def build_product_files(product: Product, combine: Combine) -> list[FileRecord]:
    target = product.targets[0]
    is_friend, templates = target.kind == "friend", TypeTemplates(product.parts)

    async def combine_group(group: list[DerivedPart]) -> list[DerivedPart]:
        inputs = [*group, *templates.list_templates(group[0])]
        file = await combine(target, inputs) if len(inputs) > 1 else None
        return group if file is None else [replace(group[0], file=file)]

    groups = await run_gil_bound(_group_small_parts, product.parts, is_friend)
    parts = itertools.chain.from_iterable(await run_all(map(combine_group, groups)))
    return [replace(part.file, alignment=(part.source_key, part.start)) if is_friend else part.file for part in parts]
