"""Gives a set that other objects already hold the order of the client's."""

import gc
from contextlib import suppress
from types import CellType, FunctionType, MemberDescriptorType
from typing import Any

from livehist.model.ordered_sets import build_ordered_set, get_plain_class, refill_set


def restore_set(target: Any, members: list[Any]) -> Any:
    """Return `target` with the order and the current hashes of `members`, or the copy that has replaced it."""
    if isinstance(target, set) and refill_set(target, members):
        return target
    _replace_references(target, copy := build_ordered_set(get_plain_class(type(target)), members))
    return copy


def _replace_references(old: Any, new: Any) -> None:
    for holder in gc.get_referrers(old):
        if isinstance(holder, dict):
            owner = next((item for item in gc.get_referrers(holder) if isinstance(item, type)), None)
            for key in [key for key, item in holder.items() if item is old]:
                if owner is None:
                    holder[key] = new
                else:  # The interpreter caches the attributes of a class.
                    type.__setattr__(owner, key, new)
        elif isinstance(holder, list):
            holder[:] = [new if item is old else item for item in holder]
        elif isinstance(holder, tuple):
            with suppress(TypeError):  # A tuple type of an extension module.
                copy = tuple.__new__(type(holder), [new if item is old else item for item in holder])
                _replace_references(holder, copy)
        elif isinstance(holder, CellType):
            holder.cell_contents = new
        elif isinstance(holder, FunctionType):
            holder.__defaults__ = new if holder.__defaults__ is old else holder.__defaults__
        else:
            _replace_attributes(holder, old, new)


def _replace_attributes(holder: Any, old: Any, new: Any) -> None:
    members = [item for base in type(holder).__mro__ for item in vars(base).values()]
    for slot in [item for item in members if type(item) is MemberDescriptorType]:
        with suppress(AttributeError):  # It is empty or read-only.
            if slot.__get__(holder) is old:
                slot.__set__(holder, new)
    if type(attributes := getattr(holder, "__dict__", None)) is dict:
        attributes.update({name: new for name, item in attributes.items() if item is old})
