"""Resolves requirements to a lock: the wheels that a query needs beyond livehist's installed dependencies."""

import asyncio
import functools
import importlib.metadata
import json
import tempfile
import tomllib
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

from cachetools import TTLCache
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from livehist.environment.package_index import run_uv_pip
from livehist.environment.profile import build_client_error, list_client_differences, list_other_versions
from livehist.environment.requirements import HashedRequirement, parse_requirements
from livehist.errors import RequirementsError
from livehist.model.queries import Lock

RESOLUTION_TIMEOUT_SECONDS = 120.0
CACHE_SECONDS = 600.0
MAX_CACHED_LOCK_COUNT = 1000


def _list_dependencies(name: str, extras: list[str]) -> list[Requirement]:
    """Return what the installed package `name` requires on this platform, without markers."""
    dependencies = []
    for item in map(Requirement, importlib.metadata.requires(name) or ()):
        if item.marker is None or any(item.marker.evaluate({"extra": extra}) for extra in ("", *extras)):
            item.marker = None
            dependencies.append(item)
    return dependencies


@functools.cache
def _load_installed_metadata() -> dict[tuple[str, str], str]:
    """Return, by name and version, the metadata of the packages that every node has because livehist needs them."""
    metadata, visited, pending = {}, set(), _list_dependencies("livehist", [])
    while pending:
        requirement = pending.pop()
        if (key := (canonicalize_name(requirement.name), frozenset(requirement.extras))) not in visited:
            visited.add(key)
            if distribution := next(iter(importlib.metadata.distributions(name=requirement.name)), None):
                text = distribution.read_text("METADATA") or distribution.read_text("PKG-INFO") or ""
                metadata[str(key[0]), distribution.version] = text
                pending += _list_dependencies(requirement.name, list(requirement.extras))
    return metadata


def _describe_installation(directory: Path, excluded_names: set[str]) -> list[str]:
    """Write the installed packages and livehist's limits on versions to `directory`. Return uv's options for them."""
    for (name, version), text in _load_installed_metadata().items():
        if name not in excluded_names:
            (path := directory / "installed" / f"{name.replace('-', '_')}-{version}.dist-info").mkdir(parents=True)
            (path / "METADATA").write_text(text)
    for file_name, extras in (("dependencies.txt", []), ("constraints.txt", ["coffea", "parquet"])):
        (directory / file_name).write_text("\n".join(map(str, _list_dependencies("livehist", extras))))
    (directory / "excludes.txt").write_text("livehist")
    return [
        "--target=installed",
        "--requirements=dependencies.txt",
        "--constraints=constraints.txt",
        "--excludes=excludes.txt",
    ]


class Resolver:
    """Equal requirements get the same lock for `CACHE_SECONDS`. Each user has one resolution running at a time."""

    def __init__(self, package_index: str | None) -> None:
        self._package_index = package_index
        self._tasks: TTLCache[frozenset[str], asyncio.Task[Lock]] = TTLCache(MAX_CACHED_LOCK_COUNT, CACHE_SECONDS)
        self._mutex_by_user: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def resolve_for_client(
        self, lines: list[str], user: str, profile: Mapping[str, str], client_profile: Mapping[str, str]
    ) -> Lock:
        """Also require the client's version of each library that differs from `profile` and is not in `lines`."""
        if names := list_client_differences(profile, client_profile):
            names -= {item.name for item in await asyncio.to_thread(parse_requirements, lines)}
        pins = [f"{name}=={client_profile[name]}" for name in names]
        try:
            return await self.resolve_lock([*lines, *pins], user, profile)
        except RequirementsError as error:
            if not names:
                raise
            await self.resolve_lock(lines, user, profile)  # This raises if the client's libraries are not the cause.
            raise build_client_error(names, profile, client_profile, f"No matching environment: {error}") from None

    async def resolve_lock(self, lines: list[str], user: str, profile: Mapping[str, str] | None = None) -> Lock:
        """`profile` is that of the workers, by default this installation's."""
        if not lines:
            return ()
        versions = list_other_versions(profile or {})
        task = self._tasks.get(key := frozenset([*lines, *map(" ".join, versions.items())]))
        if task is None or (task.done() and task.exception()):
            task = self._tasks[key] = asyncio.create_task(self._create_lock(lines, user, versions))
        return await asyncio.shield(task)

    async def _create_lock(self, lines: list[str], user: str, versions: dict[str, str]) -> Lock:
        """The workers have `versions` in place of the installed ones, so the lock names those packages too."""
        options = [f"--python-version={python}"] if (python := versions.pop("python", None)) else []
        try:
            async with self._mutex_by_user[user], asyncio.timeout(RESOLUTION_TIMEOUT_SECONDS):
                parsed = await asyncio.to_thread(parse_requirements, lines)
                other_names = versions.keys() - {item.name for item in parsed}
                parsed += parse_requirements([f"{name}=={versions[name]}" for name in sorted(other_names)])
                with tempfile.TemporaryDirectory(prefix="livehist-resolver-") as directory:
                    pins = await self._select_versions(Path(directory), parsed, set(versions), options)
                    return await self._select_wheels(Path(directory), pins, parsed, options) if pins else ()
        except TimeoutError:
            reason = f"the package index did not answer within {RESOLUTION_TIMEOUT_SECONDS:g} s"
        except (RequirementsError, OSError) as error:
            reason = str(error)
        raise RequirementsError(f"cannot resolve the requirements together with those of livehist: {reason}")

    async def _select_versions(
        self, directory: Path, requirements: list[HashedRequirement], absent_names: set[str], options: list[str]
    ) -> list[str]:
        """uv keeps each installed version that satisfies the requirements, even if the index lacks it."""
        hashed_names = {item.name for item in requirements if item.hashes}
        options = options + await asyncio.to_thread(_describe_installation, directory, hashed_names | absent_names)
        arguments = ["install", "--dry-run", "--output-format=json", *options, "--requirements"]
        lines = [str(item.requirement) for item in requirements]
        changes = json.loads(await run_uv_pip(directory, self._package_index, lines, *arguments))["changes"]
        return [f"{item['name']}=={item['version']}" for item in changes if item["action"] == "installed"]

    async def _select_wheels(
        self, directory: Path, pins: list[str], requirements: list[HashedRequirement], options: list[str]
    ) -> Lock:
        arguments = ["compile", "--no-deps", "--generate-hashes", "--format=pylock.toml", *options]
        lock = []
        for package in tomllib.loads(await run_uv_pip(directory, self._package_index, pins, *arguments))["packages"]:
            pin = Requirement(f"{package['name']}=={package['version']}")
            hashes = frozenset(wheel["hashes"]["sha256"] for wheel in package["wheels"])
            allowed = {digest for item in requirements if item.name == pin.name for digest in item.hashes}
            if allowed and not (hashes := hashes & allowed):
                raise RequirementsError(f"no wheel of {pin} in the package index has one of the given hashes")
            lock.append(str(HashedRequirement(pin, hashes)))
        return tuple(sorted(lock))
