"""MessagePack encoding of messages and stored records."""

import functools
import operator
from collections.abc import Sequence
from typing import Any, TypeVar, cast

import msgspec
from pyroaring import BitMap

from livehist.errors import ProtocolError
from livehist.model import (
    blob_messages,
    catalog_messages,
    client_messages,
    control_messages,
    credentials,
    derived_messages,
    message,
    node_messages,
    pool_messages,
    time_breakdown,
)
from livehist.model.message import Message

Buffer = bytes | bytearray | memoryview
T = TypeVar("T")

_MESSAGE_TYPES = [
    value
    for module in (
        blob_messages,
        catalog_messages,
        client_messages,
        control_messages,
        credentials,
        derived_messages,
        message,
        node_messages,
        pool_messages,
        time_breakdown,
    )
    for value in vars(module).values()
    if isinstance(value, type) and issubclass(value, Message) and value is not Message
]


def _encode_bitmap(value: object) -> bytes:
    if not isinstance(value, BitMap):
        raise TypeError(f"cannot encode a value of type {type(value).__name__}")
    return value.serialize()


def _decode_bitmap(_: type, data: bytes) -> BitMap:
    return BitMap.deserialize(data)


@functools.cache
def get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    if value_type is Message:
        value_type = functools.reduce(operator.or_, _MESSAGE_TYPES)
    return msgspec.msgpack.Decoder(value_type, dec_hook=_decode_bitmap)


def count_bytes(buffers: Sequence[Buffer]) -> int:
    return sum(memoryview(buffer).nbytes for buffer in buffers)


def check_format_version(subject: object, actual: int, expected: int, oldest: int | None = None) -> None:
    """The caller also reads the versions from `oldest` on."""
    if not (oldest or expected) <= actual <= expected:
        raise ProtocolError(f"{subject} has format version {actual}; this release reads version {expected}")


def encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_encode_bitmap)


def decode(data: Buffer, value_type: type[T]) -> T:
    """Decode and validate `data`. With `value_type=Message`, the tag selects the class."""
    try:
        return cast(T, get_decoder(cast(Any, value_type)).decode(data))
    except (msgspec.DecodeError, ValueError, IndexError, RecursionError) as error:
        raise ProtocolError(f"malformed {getattr(value_type, '__name__', 'message')}: {error}") from error
