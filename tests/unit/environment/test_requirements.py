"""Parsing, resolution and the store of built environments."""

import asyncio
import hashlib
import subprocess
import tarfile

import pytest

from livehist.environment.requirements import load_requirements
from livehist.environment.resolver import Resolver
from livehist.environment.store import EnvironmentStore
from livehist.errors import InvalidRequestError, RequirementsError, UnavailableError
from tests.package_index import write_wheel

FILE_TEXT = f"""# Models
xgboost == 3.0.2  # Pinned

hist[plot]>=2 ; python_version >= "3.11"
tagger==1.0 \\
    --hash=sha256:{"a" * 64}
-r common.txt
-e git+https://example.org/livehist.git@1234#egg=livehist
livehist @ file:///livehist
"""


@pytest.fixture(name="wheels")
def create_wheel_directory(tmp_path):
    (directory := tmp_path / "wheel directory").mkdir()
    return directory


def resolve_lock(wheels, *lines):
    return asyncio.run(Resolver(str(wheels)).resolve_lock(list(lines), "user"))


def write_locked_wheel(wheels, name, files=None):
    digest = hashlib.sha256(write_wheel(wheels, name, "1.0", files).read_bytes()).hexdigest()
    return (f"{name}==1.0 --hash=sha256:{digest}",)


async def build_environment(store, lock):
    async with store.open_environment(lock) as prefix:
        await store.evict_environments()
        return prefix


@pytest.mark.parametrize("encoding, newline", [("utf-8", "\n"), ("utf-8-sig", "\r\n"), ("utf-16", "\r\n")])
def test_file_is_read_as_users_save_it(tmp_path, encoding, newline):
    (path := tmp_path / "requirements.txt").write_text(FILE_TEXT, encoding=encoding, newline=newline)
    (tmp_path / "common.txt").write_text("scipy\n-r requirements.txt")
    expected = ["xgboost==3.0.2", 'hist[plot]>=2; python_version >= "3.11"', f"tagger==1.0 --hash=sha256:{'a' * 64}"]
    assert load_requirements(path) == load_requirements(str(path)) == [*expected, "scipy"]


@pytest.mark.parametrize(
    "argument, message",
    [
        ("absent.txt", "cannot read the requirements file absent.txt"),
        (["xgboost=3.0"], "xgboost=3.0"),
        (["--extra-index-url https://example.org"], "the option --extra-index-url"),
        (["tagger @ file:///tagger"], "a URL for tagger"),
        ({"xgboost": "3.0"}, "not dict"),
        ([3], "not int"),
        (["a"] * 2001, "2000 items"),
    ],
)
def test_invalid_requirements_are_refused(argument, message):
    with pytest.raises(InvalidRequestError, match=message):
        load_requirements(argument)


def test_lock_has_only_the_wheels_that_the_installation_lacks_and_resolves_to_itself(wheels):
    lock = write_locked_wheel(wheels, "tagger")
    assert resolve_lock(wheels, "tagger", "numpy", "absent; sys_platform == 'win32'") == lock
    write_wheel(wheels, "tagger", "2.0")
    assert resolve_lock(wheels, *lock) == lock
    assert resolve_lock(wheels, "numpy") == ()
    with pytest.raises(RequirementsError, match="given hashes"):
        resolve_lock(wheels, f"tagger==1.0 --hash=sha256:{'a' * 64}")
    with pytest.raises(InvalidRequestError, match="one line"):
        resolve_lock(wheels, f"tagger\n--find-links {wheels}")


@pytest.mark.parametrize("name", ["awkward", "coffea"])
def test_version_that_livehist_does_not_support_is_refused(wheels, name):
    write_wheel(wheels, name, "0.7")
    with pytest.raises(RequirementsError, match=f"{name}>="):
        resolve_lock(wheels, f"{name}==0.7")


def test_source_distribution_is_never_built(wheels, tmp_path):
    (tmp_path / "setup.py").write_text("raise SystemExit('executed')")
    with tarfile.open(wheels / "legacy-1.0.tar.gz", "w:gz") as archive:
        archive.add(tmp_path / "setup.py", "legacy-1.0/setup.py")
    with pytest.raises(RequirementsError, match="wheels") as error:
        resolve_lock(wheels, "legacy")
    assert "executed" not in str(error.value)


def test_environment_outlives_its_process_and_its_index(wheels, tmp_path):
    lock = write_locked_wheel(wheels, "tagger")
    prefix = asyncio.run(build_environment(EnvironmentStore(tmp_path / "store", str(wheels)), lock))
    next(wheels.iterdir()).unlink()
    assert asyncio.run(build_environment(EnvironmentStore(tmp_path / "store", str(wheels)), lock)) == prefix
    subprocess.run([prefix / "bin/python", "-c", "import tagger, livehist, msgspec"], check=True)


def test_replaced_or_oversized_wheel_is_refused_and_leaves_no_files(wheels, tmp_path):
    store = EnvironmentStore(tmp_path / "store", str(wheels), limit_bytes=10**6)
    lock = write_locked_wheel(wheels, "tagger", {"weights": "x" * 2 * 10**6})
    with pytest.raises(UnavailableError, match="environment_cache_bytes"):
        asyncio.run(build_environment(store, lock))
    write_wheel(wheels, "tagger", "1.0")
    with pytest.raises(UnavailableError, match="Hash mismatch"):
        asyncio.run(build_environment(store, lock))
    assert not list(store.directory.iterdir())


def test_eviction_spares_open_environments_and_removes_interrupted_builds(wheels, tmp_path):
    store = EnvironmentStore(tmp_path / "store", str(wheels), limit_bytes=25 * 10**5)
    first, second, third = (write_locked_wheel(wheels, name, {"weights": "x" * 10**6}) for name in "abc")
    (store.directory / "staging-interrupted").mkdir(parents=True)

    async def build_all():
        async with store.open_environment(first) as prefix:
            await build_environment(store, second)
            return {prefix, await build_environment(store, third)}

    assert asyncio.run(build_all()) == set(store.directory.iterdir())
