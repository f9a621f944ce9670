"""Refusal of an analysis that reads the client's command line, which may hold credentials and is not sent."""

import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any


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

    def __contains__(self, text: object) -> bool:
        self._report_read(sys._getframe(1))
        return super().__contains__(text)

    def __iter__(self) -> Iterator[str]:
        self._report_read(sys._getframe(1))
        return super().__iter__()

    def __len__(self) -> int:
        self._report_read(sys._getframe(1))
        return super().__len__()

    def index(self, *arguments: Any) -> int:
        self._report_read(sys._getframe(1))
        return super().index(*arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (self.copy(),)
