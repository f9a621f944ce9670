"""Gives all files of a derived data set one schema, whichever chunks were empty or inferred other types."""

from collections import defaultdict
from collections.abc import Sequence

import xxhash
from msgspec.structs import replace

from livehist.events.index.file_index import FileIndex
from livehist.model.codec import encode
from livehist.model.derived import DerivedPart, Encoding

_NAME_KEY_BYTES = 8


def compute_type_key(index: FileIndex) -> bytes:
    """Return a hash of the column names, followed by one of their types. It does not depend on how they are stored."""
    schema = index.get_schema()
    types = [(branch.name, branch.form, branch.counter) for branch in schema.branches], index.untyped_names
    return xxhash.xxh3_64_digest(encode(sorted(schema.names))) + xxhash.xxh3_64_digest(encode(types))


def omit_empty_parts(parts: list[DerivedPart]) -> list[DerivedPart]:
    """A data set without any row keeps one part, which has its columns."""
    return [part for part in parts if part.file.entry_count or part.encoding is None] or parts[:1]


def _get_name_key(part: DerivedPart) -> tuple[Encoding | None, bytes]:
    return part.encoding, part.type_key[:_NAME_KEY_BYTES]


class TypeTemplates:
    """A template is one of `parts` with an entry count of 0, so it adds its types but no rows to a combination."""

    def __init__(self, parts: Sequence[DerivedPart]) -> None:
        self._templates = defaultdict[tuple[Encoding | None, bytes], list[DerivedPart]](list)
        for part in {(part.encoding, part.type_key): part for part in parts}.values():
            self._templates[_get_name_key(part)].append(replace(part, file=replace(part.file, entry_count=0)))

    def list_templates(self, part: DerivedPart) -> list[DerivedPart]:
        """Return one for each set of types that parts with the columns of `part` have, unless there is only one set."""
        templates = self._templates[_get_name_key(part)]
        return templates if len(templates) > 1 else []
