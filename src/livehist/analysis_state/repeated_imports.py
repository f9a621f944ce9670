"""Keeps what a module's import adds to an installed package from accumulating when the module is imported again."""

from collections.abc import Collection

from livehist.analysis_state import state_records as records
from livehist.analysis_state.state_snapshot import StateOrigin, StateSnapshot
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.value_digests import compute_structure_digest


def undo_repeated_changes(snapshot: StateSnapshot, package_names: Collection[str]) -> None:
    """`snapshot` has the state after the previous import of `package_names`.

    Numbers and strings get their values from then, and items that were appended again replace their predecessors.
    """
    for record in snapshot.list_changed_records():
        if snapshot.origins[record] is not StateOrigin.PACKAGE:
            continue
        saved, contents = record.saved, record.read_contents()
        if isinstance(record, records.MappingRecord):
            keys = [key for key in contents.keys() & saved.keys() if type(saved[key]) is type(contents[key])]
            record.write_contents(contents | {key: saved[key] for key in keys if type(saved[key]) in SCALAR_TYPES})
        elif type(record) is records.CollectionRecord and (new_items := contents[len(saved) :]):
            old_items = saved[-len(new_items) :]
            if len({compute_structure_digest(items, (), package_names) for items in (old_items, new_items)}) == 1:
                record.write_contents(contents[: len(saved) - len(new_items)] + new_items)
