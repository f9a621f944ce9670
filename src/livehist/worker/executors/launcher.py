"""Starts confined executors for a job, and removes ended ones. See journal/executor-start.md."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Container, Coroutine, Iterable
from contextlib import suppress
from typing import Any, TypeVar

from cachetools import LRUCache
from msgspec.structs import replace

from livehist.environment.profile import get_profile
from livehist.environment.store import EnvironmentStore
from livehist.errors import LivehistError, UnavailableError
from livehist.executor.protocol import COFFEA_LIBRARIES, MODULES_BY_LIBRARY, TemplateSettings
from livehist.system.directory_removal import remove_directory
from livehist.system.hash_secret import can_set_hash_secret
from livehist.tasks import get_time, run_all
from livehist.worker.executors.code_store import CodeDirectory, CodeKey, CodeStore
from livehist.worker.executors.environments import MIN_UNUSED_SECONDS, EnvironmentKey, EnvironmentTemplates
from livehist.worker.executors.processes import ExecutorProcess
from livehist.worker.executors.templates import TemplateProcess, Templates

logger = logging.getLogger(__name__)

T = TypeVar("T")

MAX_SPARE_COUNT = 16  # Per template. Each holds about 50 MB.
SPARE_DELAY_SECONDS = 0.003  # After a run has ended, its report and the next run go first.
BUSY_SPARE_DELAY_SECONDS = 0.5  # After the start of an executor, whose query may be a trial.
RETRY_DELAY_SECONDS = 0.5
WARM_UP_DELAY_SECONDS, MAX_WARM_UP_DELAY_SECONDS = 2.0, 30.0  # Of a deferred one. It waits for idle slots.
MAX_LIBRARY_SET_COUNT = 1024


class ExecutorLauncher:
    """A spare is forked and warmed up in advance. It has run no user code, and is assigned to one job for good.
    The base template has spares, and so has the most recently used of its forks.

    If the kernel cannot confine executors, only `trusted_users` may run analyses; None trusts everyone.
    """

    def __init__(
        self,
        settings: TemplateSettings,
        code_store: CodeStore,
        environment_store: EnvironmentStore,
        slot_count: int,
        trusted_users: Container[str] | None,
        template_hash_secret: bytes,
    ) -> None:
        self._template_hash_secret = _normalize_secret(template_hash_secret)
        self.templates = Templates(settings, hash_secret=self._template_hash_secret)
        self._defers_warm_up, settings = settings.defers_warm_up, replace(settings, defers_warm_up=False)
        self.environments = EnvironmentTemplates(settings, environment_store, self._template_hash_secret)
        self._code_store = code_store
        self._slot_count = slot_count
        self._trusted_users = trusted_users
        # A preempting query needs one more. The nodes that defer are short of memory, or have one user.
        self._spare_count = min(slot_count + (not self._defers_warm_up), MAX_SPARE_COUNT)
        self._spares: dict[ExecutorProcess, TemplateProcess] = {}
        self._library_template: TemplateProcess | None = None
        self._assigned_at = -math.inf
        self._assigned: list[ExecutorProcess] = []
        self._libraries_by_imports: LRUCache[tuple[str, int], set[str]] = LRUCache(MAX_LIBRARY_SET_COUNT)
        self.spare_check_due = asyncio.Event()
        self._tasks: set[asyncio.Task[Any]] = set()

    async def start(
        self, count_free_slots: Callable[[], int], has_memory: Callable[[], bool], preloads_coffea: bool
    ) -> None:
        self._code_store.clear()
        template = await self.templates.get_template()
        await run_all(self._add_spare(template) for _ in range(0 if self._defers_warm_up else self._spare_count))
        self.start_task(self._replace_spares(count_free_slots, has_memory))
        self.start_task(self._limit_unseeded_templates())
        if preloads_coffea and "coffea" in get_profile() and has_memory():
            self.start_task(self._preload_coffea())

    async def close(self) -> None:
        for executor in (*self._spares, *self._assigned):
            executor.close()
        while tasks := [task for task in self._tasks if task.cancel()]:  # A cancelled fork starts a task to reap it.
            await asyncio.gather(*tasks, return_exceptions=True)
        await self.environments.close()
        await self.templates.close()
        self._code_store.clear()

    def list_executors(self) -> list[ExecutorProcess]:
        """Return the executors of jobs, including killed ones whose memory the kernel has not freed yet."""
        self._assigned = [item for item in self._assigned if not item.is_killed or item.measure_memory()]
        return self._assigned

    async def fetch_code(self, key: CodeKey, list_keys_in_use: Callable[[], Iterable[CodeKey]]) -> None:
        await self._code_store.free_space(key, list_keys_in_use)
        await self._code_store.get_directory(key)

    async def prepare_template(self, key: CodeKey) -> None:
        """Start what `start_executor` forks from. Only this call repeats a failed build."""
        self.environments.forget_failure(environment := _get_environment_key(key))
        libraries = self._get_libraries(key[0], await self._code_store.get_directory(key))
        await self._get_template(key, environment, libraries)

    async def start_executor(self, key: CodeKey, list_keys_in_use: Callable[[], Iterable[CodeKey]]) -> ExecutorProcess:
        user, code = key
        directory = await self._code_store.get_directory(key)
        await self._code_store.evict_directories(list_keys_in_use())
        environment, libraries = _get_environment_key(key), self._get_libraries(user, directory)
        template = await self._get_template(key, environment, libraries)
        if libraries and not self._needs_own_templates(environment):
            self._library_template = template
        self._assigned_at = get_time()
        executor = self._take_spare(template) or await self._fork_executor(template, is_spare=False)
        executor.libraries = libraries
        self._assigned = [*self._assigned, executor]
        try:
            await executor.assign_code(directory.path, user, has_client_secret=bool(code.hash_secret))
        except ConnectionError as error:  # No user code has run, so the node is at fault.
            reason = executor.output.take_text().strip().rpartition("\n")[2]
            self.discard_executor(executor)
            raise UnavailableError(f"an executor exited while it was being confined: {reason or error}") from error
        return executor

    def lacks_templates(self, key: CodeKey) -> bool:
        """Return whether an interpreter has yet to start for the requirements or the hash secret of `key`."""
        environment = _get_environment_key(key)
        return self._needs_own_templates(environment) and not self.environments.is_started(environment)

    def discard_executor(self, executor: ExecutorProcess) -> None:
        executor.close()
        self.start_task(_remove_executor(executor))

    def evict_unseeded_templates(self) -> bool:
        """End the unused templates of one client process. They go before any other process when memory is short."""
        return self.environments.evict_templates(self.environments.list_keys(is_unseeded=True))

    def evict_process(self) -> bool:
        """End a spare or an unused template, or return False if there is none."""
        if spare := next(reversed(self._spares), None):
            del self._spares[spare]
            self._assigned = [*self._assigned, spare]
            self.discard_executor(spare)
        keys = self.environments.list_keys(is_unseeded=False)
        return spare is not None or self.templates.evict_template() or self.environments.evict_templates(keys)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """`close` cancels the task before it stops the templates."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def _get_libraries(self, user: str, directory: CodeDirectory) -> set[str]:
        """Return the slow libraries that the code imports, or that code of `user` with equal imports has used."""
        declared = MODULES_BY_LIBRARY.keys() & directory.libraries
        return self._libraries_by_imports.setdefault((user, hash(directory.libraries)), declared)

    def _needs_own_templates(self, environment: EnvironmentKey) -> bool:
        return bool(environment.lock) or environment.hash_secret != self._template_hash_secret

    async def _get_template(self, key: CodeKey, environment: EnvironmentKey, libraries: set[str]) -> TemplateProcess:
        user, templates = key[0], self.templates
        if templates.isolation is None and self._trusted_users is not None and user not in self._trusted_users:
            raise UnavailableError("the kernel cannot hide this node's keys, and allow_unconfined_executors is false")
        if environment.hash_secret and not can_set_hash_secret():
            raise UnavailableError(
                "this worker forbids ptrace, and had not joined when the query was submitted: submit it again"
            )
        if self._needs_own_templates(environment):
            directory = self._code_store.locate_parent_directory(key)
            templates = await self.environments.get_templates(environment, directory)
        return await templates.get_template(frozenset(libraries))

    def _take_spare(self, template: TemplateProcess) -> ExecutorProcess | None:
        self.spare_check_due.set()
        for executor in [executor for executor, parent in reversed(self._spares.items()) if parent is template]:
            del self._spares[executor]
            if executor.is_alive:
                return executor
            self.discard_executor(executor)
        return None

    async def _preload_coffea(self) -> None:
        template = await self.templates.get_template(COFFEA_LIBRARIES)
        self._library_template = self._library_template or template

    async def _add_spare(self, template: TemplateProcess) -> None:
        self._spares[await self._fork_executor(template, is_spare=True)] = template

    async def _warm_up_template(self, is_idle: Callable[[], bool]) -> None:
        for _ in range(round(MAX_WARM_UP_DELAY_SECONDS / WARM_UP_DELAY_SECONDS)):
            await asyncio.sleep(WARM_UP_DELAY_SECONDS)
            if is_idle():
                break
        with suppress(LivehistError, OSError):  # The next template starts warm.
            await self.templates.warm_up()

    async def _replace_spares(self, count_free_slots: Callable[[], int], has_memory: Callable[[], bool]) -> None:
        if self._defers_warm_up:
            await self._warm_up_template(lambda: 2 * count_free_slots() > self._slot_count)
        while True:
            try:
                may_start = count_free_slots() > 0 or get_time() > self._assigned_at + BUSY_SPARE_DELAY_SECONDS
                if may_start and (template := await self._find_template_without_spares()) and has_memory():
                    await self._add_spare(template)
                    continue
            except (LivehistError, OSError) as error:
                logger.warning("cannot start a spare executor: %s", error)
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            self.spare_check_due.clear()
            await self.spare_check_due.wait()
            await asyncio.sleep(SPARE_DELAY_SECONDS)

    async def _find_template_without_spares(self) -> TemplateProcess | None:
        templates = [await self.templates.get_template(), self._library_template]
        for spare in [spare for spare, parent in self._spares.items() if parent not in templates]:
            del self._spares[spare]
            self.discard_executor(spare)
        counts = Counter(self._spares.values())
        return next((item for item in templates if item and counts[item] < self._spare_count and item.is_alive), None)

    async def _limit_unseeded_templates(self) -> None:
        while True:
            await asyncio.sleep(MIN_UNUSED_SECONDS)
            self.environments.limit_unseeded_templates()

    async def _fork_executor(self, template: TemplateProcess, *, is_spare: bool) -> ExecutorProcess:
        executor = ExecutorProcess(template)
        try:
            await executor.start(is_spare)
        except BaseException:
            self.discard_executor(executor)
            raise
        return executor


def _normalize_secret(hash_secret: bytes) -> bytes:
    """Return no bytes for the secret of the seed 0, which needs no tracer."""
    return hash_secret if any(hash_secret) else b""


def _get_environment_key(key: CodeKey) -> EnvironmentKey:
    """All users share the templates that have the seed 0 and the node's packages."""
    lock, hash_secret = key[1].requirements, _normalize_secret(key[1].hash_secret)
    return EnvironmentKey(key[0] if lock or hash_secret else "", lock, hash_secret)


async def _remove_executor(executor: ExecutorProcess) -> None:
    await executor.reap(wait_seconds=0)
    if executor.scratch_directory is not None:
        with suppress(RuntimeError):  # No thread starts while the interpreter exits; `close` then deletes everything.
            await asyncio.to_thread(remove_directory, executor.scratch_directory)
    if executor.has_exceeded_scratch_limit and executor.numba_directory is not None:
        with suppress(RuntimeError, OSError):  # Its content would count against the next executor of this code.
            await asyncio.to_thread(remove_directory, executor.numba_directory)
            await asyncio.to_thread(executor.numba_directory.mkdir)
