"""Standard streams and consoles. Each process has its own, and their state is no part of an analysis."""

import sys

_STREAM_NAMES = ("__stderr__", "__stdout__", "stderr", "stdout")


def get_stream_names() -> dict[int, str]:
    """Return the standard streams' names in `sys`, by ID. Those of a notebook refer to its whole kernel."""
    return {id(stream): name for name in _STREAM_NAMES if (stream := getattr(sys, name)) is not None}


def is_console(value: object) -> bool:
    """A console of rich depends on whether its process has a terminal."""
    return type(value) is getattr(sys.modules.get("rich.console"), "Console", None)
