"""No request, record or etcd release makes the leader's work unbounded."""

import asyncio
import base64
import difflib
import functools
import os
import subprocess
import sys
from types import SimpleNamespace

import hist
import numpy as np
import pytest

from livehist.catalog.names import CatalogEntry, EntryTable
from livehist.errors import InvalidRequestError, LivehistError, NotFoundError, OutputError, UnavailableError
from livehist.master.derived.publisher import _check_metadata_size
from livehist.model.files import DatasetInfo
from livehist.model.nesting import MAX_NESTING_DEPTH, check_nesting
from livehist.outputs.tree import Outputs
from livehist.storage.etcd.external import ExternalEtcdStore
from livehist.storage.etcd.process import find_etcd
from livehist.storage.etcd.store import EtcdStore
from livehist.storage.metadata.sqlite import RESERVED_LOG_BYTES, SqliteStore


def test_unknown_name_is_compared_with_few_names_and_still_gets_a_suggestion(monkeypatch):
    entries = (
        CatalogEntry(DatasetInfo(f"/sample_{index}/NanoAODv9", "a", "", 1, 1, 1, 0), "", False) for index in range(4000)
    )
    table, counts = EntryTable((entry.key, entry) for entry in entries), []
    get_close_matches = difflib.get_close_matches
    monkeypatch.setattr(
        difflib, "get_close_matches", lambda *items: counts.append(len(items[1])) or get_close_matches(*items)
    )
    with pytest.raises(NotFoundError, match="close matches: '/sample_1234/NanoAODv9'"):
        table.resolve_name("/sample_1234/NanoAODv12", "a")
    assert sum(counts) <= 20


@pytest.mark.parametrize("wrap", [lambda value: [value], lambda value: {"key": value}], ids=["lists", "dicts"])
def test_nesting_of_metadata_is_limited(wrap):
    value = functools.reduce(lambda value, _: wrap(value), range(MAX_NESTING_DEPTH - 1), 0)
    check_nesting("dy", {"tree": value})
    with pytest.raises(InvalidRequestError, match="'dy' has more than 200 levels"):
        check_nesting("dy", {"tree": wrap(value)})


@pytest.mark.parametrize(
    ("centers", "category", "message"), [([1, 2], "b", "axis 1"), ([1, 3], "a", "metadata of axis 0")]
)
def test_histograms_with_an_array_in_their_axis_metadata_differ_with_an_output_error(centers, category, message):
    def build_outputs(centers, category):
        axis = hist.axis.Regular(2, 0, 1, metadata={"centers": np.array(centers)})
        return Outputs.from_user(hist.Hist(axis, hist.axis.StrCategory([category])), 0)

    with pytest.raises(OutputError, match=message):
        build_outputs([1, 2], "a").merge(build_outputs(centers, category))


@pytest.mark.parametrize(
    ("version", "is_accepted"),
    [("3.4.16", False), ("3.4.22", True), ("3.5.2", False), ("3.5.6", True), ("3.6.0", True)],
)
def test_etcd_releases_that_lose_or_withhold_data_are_refused(tmp_path, monkeypatch, version, is_accepted):
    (path := tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    if is_accepted:
        assert find_etcd().path == str(path)
    else:
        with pytest.raises(LivehistError, match=f"is etcd {version}, which can lose"):
            find_etcd()


def test_external_etcd_of_such_a_release_is_refused(tmp_path):
    store = EtcdStore([], None)
    store._call_any_member = lambda *_, is_idempotent: asyncio.sleep(0, {"version": "3.5.1"})
    with pytest.raises(InvalidRequestError, match=r"external_etcd is etcd 3\.5\.1"):
        asyncio.run(ExternalEtcdStore(store, "livehist", tmp_path / "id").open(["master"], "master", None))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux allocates blocks beyond a file's end")
def test_sqlite_holds_space_for_commits_that_no_other_program_can_take(tmp_path):
    (tmp_path / "probe").touch()
    if subprocess.run(["fallocate", "--keep-size", "--length", "1M", tmp_path / "probe"], check=False).returncode:
        pytest.skip("this file system allocates no blocks beyond a file's end")
    store = SqliteStore(tmp_path / "metadata.db")
    asyncio.run(store.transact({}, {"key": b"value"}))
    status = (tmp_path / "metadata.db-wal").stat()
    assert status.st_size < RESERVED_LOG_BYTES <= 512 * status.st_blocks
    asyncio.run(store.close())


def test_metadata_that_skims_inherit_is_limited():
    query = SimpleNamespace(definition=SimpleNamespace(metadata_by_dataset={"dy": {"notes": "x" * 1_000_000}}))
    targets = [SimpleNamespace(source="dy")]
    _check_metadata_size(query, {str(index): targets for index in range(16)})
    with pytest.raises(OutputError, match="17 data sets would inherit"):
        _check_metadata_size(query, {str(index): targets for index in range(17)})


@pytest.mark.parametrize("small_count", [0, 8], ids=["large values", "small values first"])
def test_pages_of_etcd_are_bounded_in_bytes(small_count):
    entries = {f"key/{index:03}": bytes(1 if index < small_count else 500_000) for index in range(60)}

    async def call_member(method, request, is_idempotent):
        keys = [key for key in entries if key.encode() >= request["key"]]
        if sum(len(entries[key]) for key in keys[: request["limit"]]) > 10_000_000:
            raise UnavailableError("etcd did not answer")
        page = [
            {"key": base64.b64encode(key.encode()), "value": base64.b64encode(entries[key])}
            for key in keys[: request["limit"]]
        ]
        return {"kvs": page, "more": len(page) < len(keys), "header": {"revision": 1}}

    store = EtcdStore([], None)
    store._call_any_member = call_member
    if small_count:
        with pytest.raises(UnavailableError):
            asyncio.run(store.get_prefix("key/"))
    assert asyncio.run(store.get_prefix("key/")) == entries
