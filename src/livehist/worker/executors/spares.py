"""Executors that are forked and warmed up before any analysis needs them. See journal/executor-start.md."""

from collections.abc import Callable

from livehist.worker.executors.processes import ExecutorProcess, TemplateProcess

MAX_SPARE_COUNT = 4  # Each holds about 50 MB.


class SpareExecutors:
    """A spare has run no user code, and leaves this set for good when it is assigned to a job."""

    def __init__(self, slot_count: int, discard_executor: Callable[[ExecutorProcess], None]) -> None:
        self._target_count = min(slot_count, MAX_SPARE_COUNT)
        self._discard_executor = discard_executor
        self._executors: list[ExecutorProcess] = []

    @property
    def missing_count(self) -> int:
        return self._target_count - len(self._executors)

    async def add_executor(self, template: TemplateProcess) -> None:
        self._executors.append(await self._fork_executor(template, frozenset(), is_spare=True))

    async def take_executor(self, template: TemplateProcess, libraries: frozenset[str]) -> ExecutorProcess:
        """Return an unassigned executor that has imported `libraries`: a spare if possible, or else a new one."""
        while self._executors:
            executor = self._executors.pop()
            if executor.is_alive and libraries <= executor.libraries:
                return executor
            self._discard_executor(executor)
        return await self._fork_executor(template, libraries, is_spare=False)

    def close(self) -> None:
        while self._executors:
            self._executors.pop().close()

    async def _fork_executor(
        self, template: TemplateProcess, libraries: frozenset[str], *, is_spare: bool
    ) -> ExecutorProcess:
        executor = ExecutorProcess(template)
        try:
            await executor.start(libraries, is_spare)
        except BaseException:
            self._discard_executor(executor)
            raise
        return executor
