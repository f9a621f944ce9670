"""The entry point of the template process: python -m livehist.executor CHANNEL_DESCRIPTOR DAEMON_PID"""

import gc
import os
import signal
import sys
from contextlib import suppress

from livehist.executor.patches import install_patches
from livehist.system.linux import set_parent_death_signal


def main() -> None:
    channel_descriptor, daemon_pid = map(int, sys.argv[1:])
    # A batch system sends SIGTERM to every process of a job, and the daemon needs its executors until it has drained.
    # Unlike `SIG_IGN`, a handler does not reach the commands that an analysis runs.
    signal.signal(signal.SIGTERM, lambda *_: None)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)  # `nohup` ignores it.
    set_parent_death_signal(signal.SIGHUP, daemon_pid)
    os.chdir("/")  # numba cannot compile in a directory that has been deleted.
    gc.set_threshold(50_000, 5, 20)
    gc.disable()  # The imports leave little garbage, and the template ends its start with a full collection.
    install_patches()  # Before any module that defines numba functions is imported.

    from livehist.executor.template import Template
    from livehist.system.channel import BlockingChannel

    with suppress(ConnectionError):
        template = Template(BlockingChannel(channel_descriptor))
        gc.enable()
        template.serve_requests()


if __name__ == "__main__":
    main()
