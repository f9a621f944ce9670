"""The templates of queries with requirements, or with their client's hash secret. See journal/environments.md."""

import asyncio
from collections import defaultdict
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

from livehist.environment.store import EnvironmentStore
from livehist.errors import UnavailableError
from livehist.executor.protocol import TemplateSettings
from livehist.model.queries import Lock
from livehist.system.directory_removal import remove_directory
from livehist.worker.executors.templates import Templates, UserEnvironment

MAX_STARTED_COUNT = 8  # Unless more are in use. Each holds about 200 MB.
MAX_STARTS_PER_USER = 2
FAILURE_SECONDS = 60.0


class _TemplateStartError(UnavailableError):
    """The template has exited or timed out without an exception of its own."""


class EnvironmentKey(NamedTuple):
    """Without `lock`, the templates have the node's packages, and without `hash_secret` the hash seed 0."""

    user: str
    lock: Lock
    hash_secret: bytes


class _Started(NamedTuple):
    templates: Templates
    resources: AsyncExitStack


def _get_retry_delay(key: EnvironmentKey, start: asyncio.Task[_Started]) -> float:
    """A build would probably fail again, unlike the start of a template that was killed."""
    was_killed = not start.cancelled() and isinstance(start.exception(), _TemplateStartError)
    return FAILURE_SECONDS if key.lock and not was_killed else 0.0


class EnvironmentTemplates:
    """Users share the files of an environment, but not its templates, which run its packages' code."""

    def __init__(self, settings: TemplateSettings, store: EnvironmentStore) -> None:
        self._settings = settings
        self._store = store
        self._starts: dict[EnvironmentKey, asyncio.Task[_Started]] = {}  # Least recently used first.
        self._evictions: set[asyncio.Task[None]] = set()
        self._permits_by_user: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_STARTS_PER_USER)
        )

    async def get_templates(self, key: EnvironmentKey, writable_directory: Path) -> Templates:
        """Build and start the environment if necessary. A failure is raised again until `forget_failure`."""
        call_later = asyncio.get_running_loop().call_later
        while True:
            if (start := self._starts.pop(key, None)) is None:
                start = asyncio.create_task(self._start_environment(key, writable_directory))
                start.add_done_callback(lambda task: call_later(_get_retry_delay(key, task), self.forget_failure, key))
            self._starts[key] = start
            started = await asyncio.shield(start)
            if self._starts.get(key) is start:  # Otherwise it was evicted before this task resumed.
                return started.templates

    def is_started(self, key: EnvironmentKey) -> bool:
        return key in self._list_started()

    def count_bytes(self) -> int:
        return sum(started.templates.byte_count for started in self._list_started().values())

    def forget_failure(self, key: EnvironmentKey) -> None:
        if (start := self._starts.get(key)) and start.done() and key not in self._list_started():
            del self._starts[key]

    def evict_templates(self) -> bool:
        """Stop the least recently used environment that is not in use, or return False if there is none."""
        for key, started in self._list_started().items():
            if not started.templates.is_in_use:
                del self._starts[key]
                self._evictions.add(eviction := asyncio.create_task(started.resources.aclose()))
                eviction.add_done_callback(self._evictions.discard)
                return True
        return False

    async def close(self) -> None:
        for start in self._starts.values():
            start.cancel()
        await asyncio.gather(*self._starts.values(), *self._evictions, return_exceptions=True)
        for started in self._list_started().values():
            await started.resources.aclose()

    def _list_started(self) -> dict[EnvironmentKey, _Started]:
        finished = {key: start for key, start in self._starts.items() if start.done() and not start.cancelled()}
        return {key: start.result() for key, start in finished.items() if not start.exception()}

    async def _start_environment(self, key: EnvironmentKey, writable_directory: Path) -> _Started:
        async with self._permits_by_user[key.user], AsyncExitStack() as resources:
            environment = None
            if key.lock:
                prefix = await resources.enter_async_context(self._store.open_environment(key.lock))
                cache_directory = str(writable_directory / f"cache{key.hash_secret.hex()}")
                environment = UserEnvironment(key.user, prefix, writable_directory, cache_directory)
                resources.callback(remove_directory, cache_directory)
            while not await self._is_within_limits() and self.evict_templates():
                await asyncio.wait(self._evictions)
            templates = Templates(self._settings, environment, key.hash_secret)
            resources.push_async_callback(templates.close)
            try:
                await templates.get_template()
            except UnavailableError as error:
                raise _TemplateStartError(*error.args) from None
            return _Started(templates, resources.pop_all())

    async def _is_within_limits(self) -> bool:
        return await self._store.evict_environments() and len(self._list_started()) < MAX_STARTED_COUNT
