"""The friends and aliases that are stored with a TTree."""

import posixpath
from collections.abc import Iterator
from typing import Any, NamedTuple

import awkward as ak
import uproot
from msgspec.structs import replace

from livehist.events.decoding.formulas import evaluate_formula
from livehist.events.formats.tree_record import is_reshuffled, read_relations
from livehist.events.forms import UNKNOWN_FORM, parse_form
from livehist.events.index.schema import Branch, Layout
from livehist.model.urls import strip_credentials


class Friend(NamedTuple):
    """`refusal` says why the entries of `tree` do not correspond to those of the main tree, or is empty.

    `tree` is None for a friend in another file.
    """

    name: str
    tree: Any
    refusal: str


def _read_original_name(file: Any) -> str:
    """Return the name with which the file was created. Its first key has it."""
    chunk, cursor = file.chunk(file.fBEGIN, file.fBEGIN + file.fNbytesName), uproot.source.cursor.Cursor(file.fBEGIN)
    return str(uproot.reading.ReadOnlyKey(chunk, cursor, {}, file, None, read_strings=True).fName)


def list_friends(main_tree: Any) -> list[Friend]:
    """Return the direct and indirect friends, in ROOT's order of lookup."""
    directory, entry_count = main_tree.file.root_directory, main_tree.num_entries
    visited_paths = {main_tree.object_path}

    def visit_friends(tree: Any, inherited_refusal: str) -> Iterator[Friend]:
        for element in read_relations(tree).friends:
            name, file_name, tree_name = (str(element.member(key)) for key in ("fName", "fTitle", "fTreeName"))
            if file_name and file_name != _read_original_name(main_tree.file):
                origin = f"the friend {name!r} in {strip_credentials(file_name)}"
                yield Friend(
                    name, None, f"may come from {origin}, which must be attached at registration with friends="
                )
                continue
            paths = [tree_name, posixpath.join(posixpath.dirname(tree.object_path), tree_name)]
            friend = next((directory[path] for path in paths if path in directory), None)
            if not isinstance(friend, uproot.TTree) or friend.object_path in visited_paths:
                continue
            visited_paths.add(friend.object_path)
            refusal = inherited_refusal
            if read_relations(friend).index_expressions:
                refusal = f"comes from the friend {name!r}, which is matched by a TTreeIndex, not by entry number"
            elif any(is_reshuffled(memoryview(item.chunk.raw_data)) for item in (tree, friend)):
                refusal = f"comes from the friend {name!r}, but one of the two trees has the bit kEntriesReshuffled"
            elif friend.num_entries != entry_count:
                refusal = f"comes from the friend {name!r}, which has {friend.num_entries} entries, not {entry_count}"
            yield Friend(name, friend, refusal)
            yield from visit_friends(friend, refusal)

    return list(visit_friends(main_tree, ""))


def add_aliases(aliases: dict[str, str], branch_by_name: dict[str, Branch]) -> None:
    """Add a branch for each alias. As in ROOT, an existing branch has precedence over an alias of its name."""
    pending = {name: expression for name, expression in aliases.items() if name not in branch_by_name}

    def resolve_name(name: str) -> Branch:
        if name in pending:
            add_alias(name)
        if name not in branch_by_name:
            raise ValueError(f"{name!r} is not a branch")
        if refusal := branch_by_name[name].refusal:
            raise ValueError(f"{name!r} {refusal}")
        return branch_by_name[name]

    def build_empty_layout(name: str) -> ak.contents.Content:
        return parse_form(resolve_name(name).form).length_zero_array()

    def add_alias(name: str) -> None:
        expression = pending.pop(name).strip()
        try:
            if expression in branch_by_name or expression in pending:
                branch_by_name[name] = replace(resolve_name(expression), name=name)
            else:
                form = evaluate_formula(expression, build_empty_layout).form.to_json()
                branch_by_name[name] = Branch(name, name, form, Layout.FORMULA, expression=expression)
        except (SyntaxError, ValueError, RecursionError) as error:
            refusal = f"is an alias of {expression!r}: {error}"
            branch_by_name[name] = Branch(name, name, UNKNOWN_FORM, refusal=refusal, is_listed=False)

    while pending:
        add_alias(next(iter(pending)))
