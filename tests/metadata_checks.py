"""Checks that every implementation of `MetadataStore` must pass."""

import asyncio

from livehist.storage.metadata.election import Election
from livehist.storage.metadata.fenced import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS


async def check_metadata_store(store):
    await check_conditions(store)
    await check_prefixes(store)
    await check_commit_limits(store)


async def check_conditions(store):
    assert await store.get("key") is None
    assert not await store.transact({"key": b""}, {"key": b"wrong"})
    assert await store.transact({"key": None}, {"key": b"", "other": bytes(range(256))})
    assert await store.get("key") == b""
    assert not await store.transact({"key": None}, {"other": None})
    assert not await store.transact({"key": b"", "other": b""}, {"other": None})
    assert await store.transact({"key": b"", "other": bytes(range(256))}, {"key": None, "absent": None})
    assert await store.transact({}, {})
    results = await asyncio.gather(*(store.transact({"key": None}, {"key": b"%d" % index}) for index in range(10)))
    assert sum(results) == 1
    assert await store.get("key") == b"%d" % results.index(True)


async def check_prefixes(store):
    matching = dict.fromkeys(["a%/", "a%/\0", "a%/b", "a%/é", "a%/\U0010ffff"], b"1")
    assert await store.transact({}, matching | dict.fromkeys(["a%", "a%0", "ab/c", "A%/b"], b"2"))
    assert await store.get_prefix("a%/") == matching
    assert await store.get_prefix("absent") == {}
    assert matching.keys() < (await store.get_prefix("")).keys()


async def check_commit_limits(store):
    fenced = await Election(store, "master", "master:1", is_sole_master=True).acquire()
    value = bytes(MAX_COMMIT_BYTES // MAX_COMMIT_KEYS - len("many/0000"))
    writes = {f"many/{index:04}": value for index in range(MAX_COMMIT_KEYS)}
    await fenced.commit(writes)
    assert await fenced.get_prefix("many/") == writes
    await fenced.commit(dict.fromkeys(writes))
    assert await fenced.get_prefix("many/") == {}
