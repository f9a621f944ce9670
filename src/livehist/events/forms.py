"""A file's branches as the fields of an awkward array."""

import difflib
import functools
from collections.abc import Sequence

import awkward as ak

from livehist.errors import NotFoundError
from livehist.events.index.schema import MAX_SCHEMA_COUNT, Schema

UNKNOWN_FORM: str = ak.forms.EmptyForm().to_json()


class BranchNotFoundError(NotFoundError, AttributeError, ak.errors.FieldNotFoundError):
    """The file has no such branch. The message is computed on demand, since `hasattr` discards it."""

    def __init__(self, branch_name: str, file_name: str, branch_names: Sequence[str]) -> None:
        super().__init__(branch_name, file_name, branch_names)

    def __str__(self) -> str:
        branch_name, file_name, branch_names = self.args
        name_by_lowercase = {name.lower(): name for name in branch_names}
        matches = difflib.get_close_matches(branch_name.lower(), name_by_lowercase)
        suggestion = ", ".join(repr(name_by_lowercase[match]) for match in matches)
        return f"no branch {branch_name!r} in {file_name}" + (f"; close matches: {suggestion}" if matches else "")

    def __repr__(self) -> str:
        return f"{type(self).__name__}({str(self)!r})"


def describe_computed_field(collection: str, field: str, original_field: str = "") -> str:
    """Return the `__doc__` parameter that marks a field of NanoEvents without a branch, or an alias of another."""
    return f"{collection}.{field} is computed by the schema{original_field and ' from '}{original_field}"


def parse_original_field(description: object, collection: str, field: str) -> str | None:
    """Return the `original_field` of `describe_computed_field`, or None if `description` is another."""
    if isinstance(description, str) and description.startswith(prefix := describe_computed_field(collection, field)):
        return description.removeprefix(prefix).removeprefix(" from ")
    return None


@functools.lru_cache(maxsize=4096)
def parse_form(form_json: str) -> ak.forms.Form:
    return ak.forms.from_json(form_json)


@functools.lru_cache(MAX_SCHEMA_COUNT)
def parse_forms(schema: Schema) -> dict[str, ak.forms.Form]:
    return {name: parse_form(schema[name].form) for name in schema.names}
