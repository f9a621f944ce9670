"""Runs a program confined from its first instruction: python -m livehist.system.confined_command RULES COMMAND..."""

import json
import os
import signal
import sys
from collections.abc import Sequence

from livehist.system import isolation
from livehist.system.access_rules import Rules
from livehist.system.linux import set_parent_death_signal


def confine_command(
    command: Sequence[str],
    hidden_paths: Sequence[str],
    readable_paths: Sequence[str],
    writable_paths: Sequence[str],
    renewed_paths: Sequence[str] = (),
) -> list[str]:
    """Return a command that runs `command` under these rules, with an executor's priority, until this process ends."""
    arguments = [os.getpid(), hidden_paths, readable_paths, writable_paths, renewed_paths]
    return [sys.executable, "-P", "-m", __name__, json.dumps(arguments), *command]


def main() -> None:
    parent_pid, *paths = json.loads(sys.argv[1])
    isolation.lower_priority()
    isolation.isolate_process(isolation.list_available_mechanisms(), Rules(*paths))
    set_parent_death_signal(signal.SIGKILL, parent_pid)
    os.execv(sys.argv[2], sys.argv[2:])


if __name__ == "__main__":
    main()
