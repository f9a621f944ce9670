"""Starts the interpreter of a template. It imports little, so that a daemon can call it before its own imports."""

import os
import socket
import subprocess
import sys
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from livehist.analysis_state.environment import build_template_environment

# Freed arrays stay in the heap, which uses transparent huge pages: see journal/executor-memory.md.
ALLOCATOR_TUNABLES = {"mmap_threshold": 1 << 30, "trim_threshold": 1 << 30, "top_pad": 4 << 20, "hugetlb": 1}


class SpawnedTemplate(NamedTuple):
    """The process imports its libraries, and then waits for its settings on `channel_socket`."""

    process: subprocess.Popen[bytes]
    channel_socket: socket.socket


_early_templates: list[SpawnedTemplate] = []


def spawn_template(
    interpreter: Sequence[str], variables: Mapping[str, str], error_descriptor: int | None = None
) -> SpawnedTemplate:
    if _early_templates and list(interpreter) == [sys.executable] and not variables:
        return _early_templates.pop()
    tunables = ":".join(f"glibc.malloc.{name}={value}" for name, value in ALLOCATOR_TUNABLES.items())
    channel_socket, peer = socket.socketpair()
    with peer:
        process = subprocess.Popen(
            [*interpreter, "-P", "-m", "livehist.executor", str(peer.fileno()), str(os.getpid())],
            env={**build_template_environment(), "GLIBC_TUNABLES": tunables, **variables},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=error_descriptor,
            pass_fds=[peer.fileno()],
            process_group=0,  # Ctrl-C in the daemon's terminal does not reach it.
        )
    return SpawnedTemplate(process, channel_socket)


def spawn_early_template() -> None:
    """Start the base template now. The first `spawn_template` for this interpreter returns it."""
    _early_templates.append(spawn_template([sys.executable], {}))
