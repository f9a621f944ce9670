"""Runs the steps of a state machine one at a time and in order. Large ones run in a thread."""

from collections import deque
from collections.abc import Callable

from livehist.tasks import TaskSet, get_time, run_gil_bound

Step = Callable[[float], None]  # It gets the current time.


class StepQueue:
    def __init__(self, tasks: TaskSet) -> None:
        self._tasks = tasks
        self._steps = deque[tuple[Step, bool]]()
        self._is_running = False

    def add_step(self, step: Step, is_large: bool = False) -> None:
        """A small step runs on the event loop, and within this call if no earlier step is unfinished."""
        self._steps.append((step, is_large))
        if not self._is_running:
            self._run_steps()

    def _run_steps(self) -> None:
        self._is_running = True
        try:
            while self._steps and not self._steps[0][1]:
                self._steps.popleft()[0](get_time())
        except Exception as error:  # The step may be that of another caller, and has left the machine inconsistent.
            self._tasks.fail(error)
            raise
        if self._steps:
            self._tasks.spawn(self._run_large_step())
        else:
            self._is_running = False

    async def _run_large_step(self) -> None:
        await run_gil_bound(self._steps.popleft()[0], get_time())
        self._run_steps()
