"""The transmitted form of `Outputs.describe()`. Of 100,000 histograms, most differ only in their paths."""

from typing import Any

from livehist.model.codec import decode, encode

Description = dict[str, Any]


def pack_descriptions(descriptions: list[Description]) -> list[Any]:
    """Return the distinct descriptions without paths, and each path with the index of its description."""
    indexes: dict[bytes, int] = {}
    items = [(item["path"], indexes.setdefault(encode(item | {"path": None}), len(indexes))) for item in descriptions]
    return [[decode(content, Description) for content in indexes], items]


def unpack_descriptions(packed: list[Any] | None) -> list[Description]:
    """Equal descriptions share their lists."""
    distinct, items = packed or ([], [])
    return [distinct[index] | {"path": path} for path, index in items]
