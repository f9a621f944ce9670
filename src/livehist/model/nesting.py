"""The limit on the nesting of metadata, which every node encodes recursively."""

from typing import Any

from livehist.errors import InvalidRequestError

MAX_NESTING_DEPTH = 200


def check_nesting(dataset: str, metadata: dict[str, Any]) -> None:
    values: list[Any] = [metadata]
    for _ in range(MAX_NESTING_DEPTH + 1):
        if not (containers := [value for value in values if isinstance(value, dict | list | tuple)]):
            return
        values = [item for value in containers for item in (value.values() if isinstance(value, dict) else value)]
    raise InvalidRequestError(f"the metadata of data set {dataset[:200]!r} has more than {MAX_NESTING_DEPTH} levels")
