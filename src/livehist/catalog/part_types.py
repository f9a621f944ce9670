"""Gives all files of a derived data set one schema, whichever chunks were empty or inferred other types."""

import functools
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import xxhash
from msgspec.structs import replace

from livehist.events.index.file_index import FileIndex
from livehist.model.codec import encode
from livehist.model.derived import DerivedPart, Encoding

_DIGEST_BYTES = 8


@functools.lru_cache(maxsize=1024)
def _is_boolean(form_json: str) -> bool:
    form = msgspec.json.decode(form_json)
    return form.get("primitive") == "bool" and not form.get("inner_shape")


def compute_type_key(index: FileIndex) -> bytes:
    """Return hashes of the column names, of their types, and of the types of those that are not plain booleans.

    Files of different periods differ mostly in their trigger flags, which need no promotion. An earlier release wrote
    only the first two hashes. None depends on how the columns are stored.
    """
    schema = index.get_schema()
    types = [(branch.name, branch.form, branch.counter) for branch in schema.branches]
    promotable_types = [item for item in types if not _is_boolean(item[1])]
    items = sorted(schema.names), (types, index.untyped_names), (promotable_types, index.untyped_names)
    return b"".join(xxhash.xxh3_64_digest(encode(item)) for item in items)


def list_outdated_parts(parts: Sequence[DerivedPart]) -> list[DerivedPart]:
    """Return the parts of an earlier release whose columns no new part has. That release may name them otherwise."""
    new_keys = {_get_name_key(part) for part in parts if _get_promotion_key(part)[1]}
    return [part for part in parts if new_keys and part.encoding and _get_name_key(part) not in new_keys]


def omit_empty_parts(parts: list[DerivedPart]) -> list[DerivedPart]:
    """A data set without any row keeps one part, which has its columns."""
    return [part for part in parts if part.file.entry_count or part.encoding is None] or parts[:1]


def _get_name_key(part: DerivedPart) -> tuple[Encoding | None, bytes]:
    return part.encoding, part.type_key[:_DIGEST_BYTES]


def _get_promotion_key(part: DerivedPart) -> tuple[Encoding | None, bytes]:
    return part.encoding, part.type_key[2 * _DIGEST_BYTES :]


class TypeTemplates:
    """A template is one of `parts` with an entry count of 0, so it adds its types but no rows to a combination."""

    def __init__(self, parts: Sequence[DerivedPart]) -> None:
        self._templates = defaultdict[tuple[Encoding | None, bytes], list[DerivedPart]](list)
        templates = [
            replace(part, file=replace(part.file, entry_count=0))
            for part in {(part.encoding, part.type_key): part for part in parts}.values()
        ]
        for template in templates:
            self._templates[_get_name_key(template)].append(template)
        self._common_templates = list({_get_promotion_key(template): template for template in templates}.values())

    def list_templates(self, part: DerivedPart) -> list[DerivedPart]:
        """Return one for each set of types that parts have, unless there is only one set.

        The booleans of parts with other columns than `part` do not count.
        """
        own = self._templates[_get_name_key(part)]
        own_keys = set(map(_get_promotion_key, own))
        others = [item for item in self._common_templates if item.encoding == part.encoding]
        if part.encoding is None or (len(own) == 1 and all(_get_promotion_key(item) in own_keys for item in others)):
            return []
        return [*others, *(item for item in own if item not in others)] if len(own) > 1 else others
