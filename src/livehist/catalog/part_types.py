"""Gives all files of a derived data set one schema, whichever chunks were empty or inferred other types."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from livehist.model.derived import TYPE_DIGEST_BYTES, DerivedPart, Encoding


def omit_empty_parts(parts: list[DerivedPart]) -> list[DerivedPart]:
    """A data set without any row keeps one part, which has its columns."""
    return [part for part in parts if part.file.entry_count or part.encoding is None] or parts[:1]


def get_name_key(part: DerivedPart) -> tuple[Encoding | None, bytes]:
    return part.encoding, part.type_key[:TYPE_DIGEST_BYTES]


def _get_promotion_key(part: DerivedPart) -> tuple[Encoding | None, bytes]:
    return part.encoding, part.promotion_key


class TypeTemplates:
    """A template is one of `parts` with an entry count of 0, so it adds its types but no rows to a combination."""

    def __init__(self, parts: Sequence[DerivedPart]) -> None:
        self._templates = defaultdict[tuple[Encoding | None, bytes], list[DerivedPart]](list)
        templates = [
            replace(part, file=replace(part.file, entry_count=0))
            for part in {(part.encoding, part.type_key): part for part in parts}.values()
        ]
        for template in templates:
            self._templates[get_name_key(template)].append(template)
        self._common_templates = list({_get_promotion_key(template): template for template in templates}.values())

    def list_templates(self, part: DerivedPart) -> list[DerivedPart]:
        """Return one for each set of types that parts have, unless there is only one set.

        The booleans of parts with other columns than `part` do not count.
        """
        own = self._templates[get_name_key(part)]
        own_keys = set(map(_get_promotion_key, own))
        others = [item for item in self._common_templates if item.encoding == part.encoding]
        if part.encoding is None or (len(own) == 1 and all(_get_promotion_key(item) in own_keys for item in others)):
            return []
        return [*others, *(item for item in own if item not in others)] if len(own) > 1 else others
