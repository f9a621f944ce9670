import asyncio

from livehist.executor.protocol import LoadStep, StoreStep
from livehist.worker.executors.step_store import MIN_CHARGED_BYTES, StepStore


def test_entries_are_private_bounded_and_verified(tmp_path):
    def load_entries(user, keys):
        return [b"".join(asyncio.run(store.serve_request(user, LoadStep(key)))) for key in keys]

    store = StepStore(tmp_path, max_bytes=3 * MIN_CHARGED_BYTES)
    for user, key in [("bob", b"0"), ("alice", b"1"), ("alice", b"2"), ("alice", b"1"), ("alice", b"3")]:
        asyncio.run(store.serve_request(user, StoreStep(key, memoryview(user.encode() + key))))
    assert load_entries("alice", [b"0", b"1", b"2", b"3"]) == [b"", b"alice1", b"", b"alice3"]
    assert load_entries("bob", [b"0", b"1"]) == [b"bob0", b""]
    first, *others = tmp_path.iterdir()
    first.unlink()
    assert [path.write_bytes(b"alice9") for path in others] == [6, 6]
    assert load_entries("alice", [b"1", b"3"]) + load_entries("bob", [b"0"]) == [b""] * 3
