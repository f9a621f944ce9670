"""Compact text for the trace of one seed."""

import asyncio
import contextlib
import logging

from msgspec import Struct
from pyroaring import BitMap

from livehist.errors import ProtocolError
from livehist.model.chunks import Chunk
from livehist.model.queries import Job, LogRecord, QueryInfo, Usage
from tests.simulation.analysis import decode_partial


def format_value(value):
    """Return a description of a message or payload that omits empty fields."""
    match value:
        case BitMap():
            starts = [index for index in value if index == 0 or index - 1 not in value]
            stops = [index for index in value if index + 1 not in value]
            runs = zip(starts, stops, strict=True)
            return "{" + ",".join(str(start) if start == stop else f"{start}-{stop}" for start, stop in runs) + "}"
        case Chunk():
            return f"{value.index}@{'+'.join(value.file.replicas)}"
        case Job():
            return value.id
        case QueryInfo():
            return f"({value.id} #{value.sequence} {value.status})"
        case Usage() | LogRecord():
            return "..."
        case Struct():
            fields = ((name, getattr(value, name)) for name in value.__struct_fields__)
            return f"{type(value).__name__}({' '.join(f'{key}={format_value(item)}' for key, item in fields if item)})"
        case dict():
            return "{" + ", ".join(f"{key}: {format_value(item)}" for key, item in value.items()) + "}"
        case list() | tuple():
            return "[" + ", ".join(map(format_value, value)) + "]"
        case bytes() | bytearray():
            with contextlib.suppress(ProtocolError):
                return format_value(decode_partial(value).coverage)
            return f"{len(value)} B"
        case float():
            return f"{value:.3f}"
        case Exception():
            return repr(value)
    return str(value)


class TraceHandler(logging.Handler):
    """Copies the log records of the servers to the trace."""

    def __init__(self, world):
        super().__init__()
        self._world = world

    def emit(self, record):
        self._world.trace(f"{asyncio.get_running_loop().name} LOG {record.getMessage()}")
