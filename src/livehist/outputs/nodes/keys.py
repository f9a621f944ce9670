"""The identity of dict keys."""

import enum
from typing import Any

from livehist.errors import OutputError
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.encoding.plain_classes import strip_class


def _normalize_key(key: Any) -> Any:
    if isinstance(key := strip_class(key), tuple | frozenset):
        return type(key)(map(_normalize_key, key))
    if not isinstance(key, str | int | float | bytes | enum.Enum | None) or key != key:
        raise OutputError(f"{key!r} is not supported as a dict key")
    return int(key) if isinstance(key, bool) or (isinstance(key, float) and key.is_integer()) else key


def encode_lookup_key(key: Any) -> bytes:
    """Return the same bytes for keys that a dict treats as one, such as 1, 1.0 and True."""
    return encode_plain(key if type(key) in (str, int) else _normalize_key(decode_plain(encode_plain(key))))
