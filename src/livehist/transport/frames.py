"""The wire format: a prefix (magic, version, body size), then one MessagePack-encoded frame."""

import struct
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from livehist import errors
from livehist.errors import InvalidRequestError, LivehistError, ProtocolError
from livehist.transport.pool_workers import WorkerIdentity

PROTOCOL_VERSION = 12
MAGIC = b"LH"
PREFIX = struct.Struct("<2sHI")

MAX_HELLO_BYTES = 4096
MAX_FRAME_BYTES = 64 << 20
MAX_INLINE_PAYLOAD_BYTES = 128 << 10
MAX_PAYLOAD_BYTES = 16 << 30
MAX_USER_PAYLOAD_BYTES = 1 << 30
MAX_RECORD_BYTES = 2 << 20  # Holds a segment of a partial.
MAX_ERROR_CHARACTERS = 1 << 20


class Bulk(Struct, array_like=True):
    """Announces a payload that follows its frame in records. Under TLS, `key` encrypts this payload only."""

    record_sizes: Annotated[list[Annotated[int, Meta(gt=0, le=MAX_RECORD_BYTES)]], Meta(min_length=1)]
    key: Annotated[bytes, Meta(min_length=32, max_length=32)] | None


class Stripe(Struct, array_like=True):
    """The position of a call's payload within a larger one, whose other parts use other connections."""

    transfer_id: bytes
    offset: Annotated[int, Meta(ge=0)]
    total_size: Annotated[int, Meta(gt=0, le=MAX_PAYLOAD_BYTES)]


class Hello(Struct, array_like=True, tag=0):
    """The first frame. A client has a `token`; a node has a certificate or, without TLS, the `cluster_secret`.

    `worker` identifies a pool worker that has no certificate. With `is_reversed`, the worker answers a `ConnectBack`.
    """

    token: str | None
    cluster_secret: str | None
    worker: WorkerIdentity | None = None
    is_reversed: bool = False


class Accepted(Struct, array_like=True, tag=1):
    """The answer to `Hello`, and to each stripe of a call except the one that arrives last."""


class OneWay(Struct, array_like=True, tag=2):
    message: bytes


class Envelope(Struct, array_like=True, tag=3):
    """A request or its response. The payload is `inline_payload` unless `bulk` is set."""

    message: bytes | None  # None if it follows in a `Trailer`, in a response also after further envelopes.
    inline_payload: bytearray
    bulk: Bulk | None = None
    stripe: Stripe | None = None


class Failure(Struct, array_like=True, tag=4):
    error_type: str
    text: str
    closes_connection: bool


class Trailer(Struct, array_like=True, tag=5):
    """The message of the last `Envelope`. Until that is available, trailers with None prevent a timeout."""

    message: bytes | None


class ConnectBack(Struct, array_like=True, tag=6):
    """To a pool worker: open a connection to this node, and serve calls on it."""


class ExternalEnvelope(Struct, array_like=True, tag=7):
    """A response whose payload follows in the format of `handover`. A `Failure` follows if that is aborted."""

    byte_count: Annotated[int, Meta(ge=0, le=MAX_PAYLOAD_BYTES)]
    key: Annotated[bytes, Meta(min_length=32, max_length=32)] | None


Frame = Hello | Accepted | OneWay | Envelope | Failure | Trailer | ConnectBack | ExternalEnvelope

_DECODER: msgspec.msgpack.Decoder[Frame] = msgspec.msgpack.Decoder(Frame)
_ERROR_TYPES = {
    name: value
    for name, value in vars(errors).items()
    if isinstance(value, type) and issubclass(value, LivehistError) and value is not errors.IncompleteResultError
}


def encode_frame(frame: Frame) -> bytes:
    body = msgspec.msgpack.encode(frame)
    if len(body) > MAX_FRAME_BYTES:
        raise InvalidRequestError(f"a message of {len(body)} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")
    return PREFIX.pack(MAGIC, PROTOCOL_VERSION, len(body)) + body


def decode_prefix(prefix: bytes | bytearray, max_body_bytes: int) -> int:
    """Return the size of the body that follows `prefix`."""
    magic, version, body_size = PREFIX.unpack(prefix)
    if magic != MAGIC:
        raise ProtocolError("the peer does not use the livehist protocol")
    if version != PROTOCOL_VERSION:
        raise ProtocolError(f"received protocol version {version}, but only version {PROTOCOL_VERSION} is supported")
    if body_size > max_body_bytes:
        raise ProtocolError(f"a frame of {body_size} bytes exceeds the limit of {max_body_bytes} bytes")
    return int(body_size)


def decode_body(body: bytes | bytearray) -> Frame:
    try:
        return _DECODER.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error


def build_failure(error: LivehistError, *, closes_connection: bool) -> Failure:
    """Describe `error` by its nearest base class that the peer can construct."""
    error_type = next(base for base in type(error).__mro__ if base in _ERROR_TYPES.values())
    text = str(error)[:MAX_ERROR_CHARACTERS].encode(errors="backslashreplace").decode()
    return Failure(error_type.__name__, text, closes_connection)


def build_error(failure: Failure) -> LivehistError:
    return _ERROR_TYPES.get(failure.error_type, LivehistError)(failure.text)
