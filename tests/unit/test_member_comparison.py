import asyncio

import pytest

from livehist.errors import UnavailableError
from livehist.storage.etcd import consistency
from livehist.storage.metadata.record_checksum import CHECKSUM_KEY, CheckedRecords


def build_entries(value):
    return {"key": value, CHECKSUM_KEY: CheckedRecords({}).encode_checksum({"key": value})}


INTACT, OLD = (1000, build_entries(b"new")), (10, build_entries(b"old"))  # The revision and the entries.
CORRUPT = 1000, INTACT[1] | {"key": b"nex"}


@pytest.mark.parametrize(
    ("members", "expected"),
    [
        ([INTACT, INTACT, INTACT], ""),
        ([INTACT, CORRUPT, INTACT], "b"),
        ([INTACT, CORRUPT, CORRUPT], ""),
        ([CORRUPT, CORRUPT, CORRUPT], ""),
        ([INTACT, INTACT, OLD], "c"),
    ],
)
def test_member_rejoins_only_if_both_peers_are_intact(monkeypatch, members, expected):
    class ScriptedStore:
        def __init__(self, endpoints, ssl_context):
            self.revision, self.entries = members["abc".index(endpoints[0])]

        async def read_revision(self):
            return self.revision

        async def get_prefix(self, prefix, revision):
            if revision != self.revision:
                raise UnavailableError("the revision has been compacted")
            return dict(self.entries)

        async def close(self):
            pass

    def is_replaced(name):
        try:
            return asyncio.run(consistency.is_member_corrupt(name, list("abc".replace(name, "")), None))
        except UnavailableError:
            return False

    monkeypatch.setattr(consistency, "MemberStore", ScriptedStore)
    assert "".join(filter(is_replaced, "abc")) == expected
