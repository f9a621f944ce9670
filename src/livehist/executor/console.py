"""The standard input of `run_local`'s executor, through which a debugger reads its commands from the caller."""

import io
import sys
import traceback

from livehist.executor.protocol import ReadConsole
from livehist.executor.sources import ReadChannel
from livehist.model.failures import is_analysis_file


class ConsoleInput(io.TextIOBase):
    def __init__(self, channel: ReadChannel) -> None:
        self._channel = channel

    def readline(self, size: int = -1, /) -> str:  # type: ignore[override]
        if isinstance(sys.stdout, io.StringIO):  # An additional call of the analysis, whose prompt is discarded.
            return "continue\n"
        sys.stdout.flush()
        return b"".join(self._channel.call_daemon(ReadConsole())).decode()


def debug_error(error: BaseException, description: str) -> None:
    """Open pdb in the innermost frame of `error` that is not a library's."""
    import pdb  # It takes 20 ms to import.

    print(description)
    paths = [frame.f_code.co_filename for frame, _ in traceback.walk_tb(error.__traceback__)]
    debugger = pdb.Pdb(readrc=False)
    if depth := next((index for index, path in enumerate(reversed(paths)) if is_analysis_file(path)), 0):
        debugger.rcLines.append(f"up {depth}")
    debugger.reset()
    debugger.interaction(None, error.__traceback__)
