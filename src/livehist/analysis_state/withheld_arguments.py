"""Refusal of an analysis that reads the client's command line, which may hold credentials and is not sent."""

import sys
from collections.abc import Callable
from types import FrameType
from typing import Any


def _report_calls(name: str) -> Any:
    def call_method(arguments: "WithheldArguments", *values: Any) -> Any:
        arguments._report_read(sys._getframe(1))
        return getattr(list, name)(arguments, *values)

    return call_method


class WithheldArguments(list[str]):
    """Stands for `sys.argv`. `report_read` gets the frame that reads more than the program's name."""

    __livehist_shared__ = True

    def __init__(self, program_name: str, report_read: Callable[[FrameType], None]) -> None:
        super().__init__([program_name])
        self._report_read = report_read

    def __getitem__(self, index: Any) -> Any:
        if index != 0:
            self._report_read(sys._getframe(1))
        return super().__getitem__(index)

    __contains__, __iter__, __len__, index = map(_report_calls, ("__contains__", "__iter__", "__len__", "index"))

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (self.copy(),)
