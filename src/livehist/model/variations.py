"""Recognizes an axis of systematic variations, for every kind of plot."""

import re
from collections.abc import Sequence
from typing import NamedTuple

_AXIS_NAME = re.compile(r"variation|systematic|(\b|_)(syst?|shift)s?(\b|_)", re.IGNORECASE)
_NOMINAL_LABEL = re.compile(r"nom(inal)?|no_?syst?", re.IGNORECASE)
_SHIFTED_LABEL = re.compile(r"(up|down|dn)$", re.IGNORECASE)


class ShownCategory(NamedTuple):
    """The default `label` of a live plot in the previous view, in which its axis had `categories`."""

    label: str
    categories: Sequence[str]


def list_unshifted_categories(categories: Sequence[str]) -> list[str]:
    return [label for label in categories if not _SHIFTED_LABEL.search(label)]


def find_nominal_category(axis_name: str, categories: Sequence[str]) -> str | None:
    """Return the category without a shift, or None if neither `axis_name` nor `categories` indicate variations."""
    if nominal := next(filter(_NOMINAL_LABEL.fullmatch, categories), None):
        return nominal
    unshifted = list_unshifted_categories(categories)
    sources = [source for label in categories if (source := _SHIFTED_LABEL.sub("", label)) != label]
    has_shift_pair = len(set(sources)) < len(sources)
    return unshifted[0] if unshifted and (has_shift_pair or _AXIS_NAME.search(axis_name)) else None


def choose_default_bin(axis_name: str, categories: Sequence[str], previous: ShownCategory | None = None) -> int:
    """Return the index of the category that a plot shows. A sum would count the events that categories share twice.

    The order of a growing axis changes between views, so `previous` stays until a new nominal category appears.
    """
    nominal = find_nominal_category(axis_name, categories)
    if previous and previous.label in categories:
        previous_nominal = find_nominal_category(axis_name, previous.categories)
        if nominal is None or (previous_nominal is not None and nominal in previous.categories):
            return categories.index(previous.label)
    return 0 if nominal is None else categories.index(nominal)
