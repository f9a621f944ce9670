import asyncio

import pytest

from livehist.errors import UnavailableError
from livehist.storage.etcd import consistency
from livehist.storage.etcd.process import EtcdPeer
from livehist.storage.metadata.record_checksum import CHECKSUM_KEY, CheckedRecords


def build_entries(value):
    return {"key": value, CHECKSUM_KEY: CheckedRecords({}).encode_checksum({"key": value})}


INTACT, OLD = (1000, build_entries(b"new")), (10, build_entries(b"old"))  # The revision and the entries.
CORRUPT = 1000, INTACT[1] | {"key": b"nex"}
DOWN = None, {}


@pytest.mark.parametrize(
    ("members", "expected"),
    [
        ([INTACT, INTACT, INTACT], ""),
        ([INTACT, CORRUPT, INTACT], "b"),
        ([INTACT, CORRUPT, CORRUPT], "b from a"),
        ([CORRUPT, INTACT, CORRUPT], "a from b"),
        ([CORRUPT, CORRUPT, (1000, OLD[1])], ""),
        ([CORRUPT, CORRUPT, CORRUPT], ""),
        ([INTACT, INTACT, OLD], "c"),
        ([INTACT, INTACT, INTACT, CORRUPT, DOWN], "d"),
        ([INTACT, INTACT, CORRUPT, DOWN, DOWN], ""),
        ([INTACT, INTACT, INTACT, CORRUPT, CORRUPT], "d from a"),
        ([INTACT, INTACT, INTACT, OLD, DOWN], "d"),
    ],
)
def test_one_member_at_a_time_rejoins_from_intact_records(monkeypatch, members, expected):
    class ScriptedStore:
        def __init__(self, endpoints, ssl_context):
            self.revision, self.entries = members[names.index(endpoints[0][0])]

        async def read_revision(self):
            if self.revision is None:
                raise UnavailableError("the member is down")
            return self.revision

        async def get_prefix(self, prefix, revision):
            if revision != self.revision:
                raise UnavailableError("the revision has been compacted")
            return dict(self.entries)

        async def close(self):
            pass

    async def move_leadership(peer):
        leaders.append(f" from {peer.name}")

    def is_replaced(name):
        member, *peers = (EtcdPeer(item, item, 1, 2) for item in name + names.replace(name, ""))
        try:
            return asyncio.run(consistency.is_member_corrupt(member, peers, None, move_leadership))
        except UnavailableError:
            return False

    monkeypatch.setattr(consistency, "MemberStore", ScriptedStore)
    names, leaders = "abcde"[: len(members)], []
    assert "".join([*filter(is_replaced, names), *leaders]) == expected
