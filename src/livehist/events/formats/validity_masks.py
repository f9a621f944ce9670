"""The masks of RDataFrame's `Snapshot` with variations. A value is valid only if its entry passed its own cut."""

import re
from typing import Any

import awkward as ak
from msgspec.structs import replace

from livehist.events.decoding.root_framing import WORD
from livehist.events.forms import parse_form
from livehist.events.index.schema import VALIDITY_MASK_PREFIX, Branch, Layout

_MAPPING_PREFIX = "R_rdf_column_to_bitmask_mapping_"
_PAIR_HEADER_SIZE = 16  # The byte counts and versions of a pair and of its string, and the checksum of the pair.


def _read_mask_bits(key: Any) -> dict[str, tuple[str, int]]:
    """Return the mask branch and bit of each column. uproot cannot read a map that is not in a tree."""
    chunk, cursor = key.get_uncompressed_chunk_cursor()
    bit_by_name = {}
    for _ in range(cursor.field(chunk, WORD, {})):
        name = cursor.string(chunk, {})
        cursor.skip(_PAIR_HEADER_SIZE)
        bit_by_name[name] = cursor.string(chunk, {}), int(cursor.field(chunk, WORD, {}))
    return bit_by_name


def apply_validity_masks(branches: list[Branch], tree_key: Any) -> list[Branch]:
    """Replace each masked branch by one with missing values, and keep its stored values in an unlisted branch."""
    if not any(branch.name.startswith(VALIDITY_MASK_PREFIX) for branch in branches):
        return branches
    directory = tree_key.file.root_directory
    paths = directory.keys(filter_name=f"/(.*/)?{re.escape(_MAPPING_PREFIX + tree_key.fName)}$/")
    names = {branch.name for branch in branches if not branch.refusal}
    bits = _read_mask_bits(directory.key(paths[0])) if paths else {}
    bit_by_name = {name: bit for name, bit in bits.items() if name in names}
    result = []
    for branch in branches:
        if branch.counter in bit_by_name:
            branch = replace(branch, counter=f"{branch.counter}@unmasked")
        if branch.name in bit_by_name:
            mask_name, bit = bit_by_name[branch.name]
            stored = replace(branch, name=f"{branch.name}@unmasked", is_listed=False)
            form = ak.forms.ByteMaskedForm("i8", parse_form(branch.form), True).to_json()
            members = ("values", stored.name), ("mask", mask_name)
            result.append(stored)
            branch = Branch(
                branch.name, branch.path, form, Layout.MASKED, members=members, mask_bit=bit, title=branch.title
            )
        result.append(branch)
    return result
