"""The templates of queries with requirements, or with their client's hash secret. See journal/environments.md."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

from livehist.environment.store import EnvironmentStore
from livehist.errors import UnavailableError
from livehist.executor.protocol import TemplateSettings
from livehist.model.queries import Lock
from livehist.system.directory_removal import remove_directory
from livehist.worker.executors.templates import Templates, UserEnvironment

MAX_STARTED_COUNT = 8  # Of the unseeded and of the other environments, unless more are in use. Each holds 200 MB.
MIN_UNUSED_SECONDS = 5.0  # Before an unseeded environment above that limit stops. Its query may have further runs.
MAX_UNUSED_SECONDS = 600.0  # After which another user's unseeded environment may replace it.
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
    """Users share the files of an environment, but not its templates, which run its packages' code.

    An unseeded environment has neither the seed 0 nor `node_secret`, so it serves one client process. It never
    replaces a seeded environment, or that of another user's latest client.
    """

    def __init__(self, settings: TemplateSettings, store: EnvironmentStore, node_secret: bytes = b"") -> None:
        self._shared_secrets = b"", node_secret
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

    def list_keys(self, *, is_unseeded: bool) -> list[EnvironmentKey]:
        """Return those of started environments, least recently used first."""
        return [key for key in self._list_started() if (key.hash_secret not in self._shared_secrets) == is_unseeded]

    def limit_unseeded_templates(self) -> None:
        """Stop those above `MAX_STARTED_COUNT`: expired ones, users' earlier ones, then those that came last."""
        while len(keys := self.list_keys(is_unseeded=True)) > MAX_STARTED_COUNT:
            templates, now = {key: self._starts[key].result().templates for key in keys}, time.monotonic()
            users = {key.user for key in sorted(keys, key=lambda key: templates[key].created_at)[MAX_STARTED_COUNT:]}
            latest_keys = {key.user: key for key in keys}.values()
            expired = [key for key in keys if now - templates[key].used_at > MAX_UNUSED_SECONDS]
            unused = [key for key in keys if now - templates[key].used_at > MIN_UNUSED_SECONDS]
            superseded = [key for key in unused if key not in latest_keys]
            if not self.evict_templates([*expired, *superseded, *(key for key in unused if key.user in users)]):
                return

    def evict_templates(self, keys: Iterable[EnvironmentKey]) -> bool:
        """Stop the first of these started environments that is not in use, or return False if there is none."""
        for key in keys:
            if not (started := self._starts[key].result()).templates.is_in_use:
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
            while self.evict_templates(await self._list_replaceable_keys(key)):
                await asyncio.wait(self._evictions)
            templates = Templates(self._settings, environment, key.hash_secret)
            resources.push_async_callback(templates.close)
            try:
                await templates.get_template()
            except UnavailableError as error:
                raise _TemplateStartError(*error.args) from None
            return _Started(templates, resources.pop_all())

    async def _list_replaceable_keys(self, key: EnvironmentKey) -> list[EnvironmentKey]:
        """Return no keys if the environment `key` can start within the limits of the disk and of the count."""
        if key.lock and not await self._store.evict_environments():
            return [other for other in self._list_started() if other.lock]
        keys = self.list_keys(is_unseeded=False)
        return keys if key.hash_secret in self._shared_secrets and len(keys) >= MAX_STARTED_COUNT else []
