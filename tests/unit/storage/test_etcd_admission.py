import asyncio
import itertools
import json
import shutil

import pytest
from msgspec.structs import replace

from livehist.errors import ProtocolError
from livehist.storage.etcd.admission import (
    STATE_VERSION,
    Announcement,
    MemberAdmission,
    MemberState,
    Phase,
    decide_admission,
    select_own_peers,
)
from livehist.storage.etcd.state_file import MemberStateFile


def build_announcement(phase, *, counter=5, initial_disk_ids=(), **flags):
    """`counter` is that of the member which waits for admission."""
    state = MemberState(STATE_VERSION, "local", "disk", phase, list(initial_disk_ids), {"local": counter})
    return Announcement(state, **flags)


EMPTY = build_announcement(Phase.EMPTY, counter=0)
VOTER = build_announcement(Phase.VOTER)
LAGGING_VOTER = build_announcement(Phase.VOTER, counter=0)
COPY = build_announcement(Phase.VOTER, is_copy=True)
LATER_COPY = build_announcement(Phase.VOTER, is_copy=True, log_position=(1, 1))
STALE = build_announcement(Phase.STALE)


@pytest.mark.parametrize(
    ("local", "peers", "expected"),
    [
        (EMPTY, [EMPTY, EMPTY], MemberAdmission.BOOTSTRAP),
        (EMPTY, [EMPTY], MemberAdmission.WAIT),
        (
            EMPTY,
            [build_announcement(Phase.BOOTSTRAPPING, counter=0, initial_disk_ids=["disk"])],
            MemberAdmission.BOOTSTRAP,
        ),
        (
            EMPTY,
            [build_announcement(Phase.BOOTSTRAPPING, counter=0, initial_disk_ids=["old"]), EMPTY],
            MemberAdmission.WAIT,
        ),
        (EMPTY, [LAGGING_VOTER, EMPTY], MemberAdmission.REJOIN),
        (EMPTY, [VOTER], MemberAdmission.DISCARD),
        (STALE, [VOTER, VOTER], MemberAdmission.REJOIN),
        (STALE, [EMPTY, EMPTY], MemberAdmission.WAIT),
        (VOTER, [], MemberAdmission.WAIT),
        (VOTER, [EMPTY], MemberAdmission.WAIT),
        (VOTER, [EMPTY, STALE], MemberAdmission.START),
        (VOTER, [LAGGING_VOTER], MemberAdmission.START),
        (VOTER, [VOTER, build_announcement(Phase.VOTER, counter=6)], MemberAdmission.DISCARD),
        (COPY, [LAGGING_VOTER], MemberAdmission.WAIT),
        (COPY, [VOTER, VOTER], MemberAdmission.DEFER),
        (COPY, [VOTER, COPY], MemberAdmission.START),
        (COPY, [VOTER, LATER_COPY], MemberAdmission.DEFER),
        (COPY, [LATER_COPY, LATER_COPY], MemberAdmission.DEFER),
        (LATER_COPY, [VOTER, COPY], MemberAdmission.START),
        (COPY, [VOTER, build_announcement(Phase.LEARNER)], MemberAdmission.START),
        (COPY, [VOTER, build_announcement(Phase.VOTER, is_failing=True)], MemberAdmission.START),
    ],
)
def test_admission(local, peers, expected):
    assert decide_admission(local, peers, peer_count=2) is expected


@pytest.mark.parametrize(
    ("local_id", "peer_ids", "expected_ids"),
    [
        ("own", ["own", "other"], ["own"]),
        ("own", [None, ""], [None]),
        ("", ["other", "other"], []),
        (None, ["other", None], ["other", None]),
        (None, ["own", "other"], []),
    ],
)
def test_peers_of_another_cluster_are_ignored(local_id, peer_ids, expected_ids):
    local, *peers = (Announcement(replace(STALE.state, cluster_id=item)) for item in (local_id, *peer_ids))
    assert [peer.state.cluster_id for peer in select_own_peers(local.state, peers)] == expected_ids


def test_state_of_version_2_has_the_cluster_id_of_its_peers(tmp_path):
    asyncio.run(MemberStateFile(tmp_path, "a").update_state(phase=Phase.VOTER))
    record = json.loads((tmp_path / "state.json").read_text())
    del record["state"]["cluster_id"], record["checksum"]
    record["state"]["version"] = 2
    (tmp_path / "state.json").write_text(json.dumps(record))
    assert MemberStateFile(tmp_path, "a").state.get_cluster_id() == ""


@pytest.mark.parametrize(("old", "new"), [('"name":"a"', '"name":"c"'), ('"b":1', '"b":9'), ('"own"', '"owo"')])
def test_corrupt_state_counts_as_absent(tmp_path, old, new):
    asyncio.run(MemberStateFile(tmp_path, "a").update_state(phase=Phase.VOTER, counters={"b": 1}, cluster_id="own"))
    (path := tmp_path / "state.json").write_text(path.read_text().replace(old, new))
    state = MemberStateFile(tmp_path, "a").state
    assert (state.phase, state.counters, state.cluster_id) == (Phase.EMPTY, {}, None)


def test_copy_of_the_state_directory_is_detected(tmp_path):
    state_file = MemberStateFile(tmp_path / "original", "a")
    asyncio.run(state_file.update_state())
    empty_copy = MemberStateFile(shutil.copytree(tmp_path / "original", tmp_path / "empty"), "a")
    assert empty_copy.state.disk_id != state_file.state.disk_id
    asyncio.run(state_file.update_state(phase=Phase.VOTER))
    assert MemberStateFile(shutil.copytree(tmp_path / "original", tmp_path / "voter"), "a").is_copy
    reopened = MemberStateFile(tmp_path / "original", "a")
    assert reopened.state == state_file.state and not reopened.is_copy


def test_restoration_of_only_the_data_directory_is_detected(tmp_path):
    state_file = MemberStateFile(tmp_path / "member", "a")
    asyncio.run(state_file.update_state(phase=Phase.VOTER))
    backup_directory = shutil.copytree(state_file.data_directory, tmp_path / "backup")
    asyncio.run(state_file.update_state(counters={"a": 1}))
    shutil.rmtree(state_file.data_directory)
    backup_directory.rename(state_file.data_directory)
    assert MemberStateFile(tmp_path / "member", "a").is_copy


def test_state_directory_of_another_member_is_refused(tmp_path):
    asyncio.run(MemberStateFile(tmp_path, "a").update_state())
    with pytest.raises(ProtocolError, match="belongs to member a"):
        MemberStateFile(tmp_path, "b")


@pytest.mark.parametrize("member_count", [3, 5])
def test_members_that_start_form_no_quorum_without_a_commit_that_one_restored_disk_lacks(member_count):
    """Member 0 is restored. The commit was on a quorum of the disks, and every subset of the members is reachable."""
    quorum_size, indexes = member_count // 2 + 1, range(member_count)
    for names, is_copy, is_up in itertools.product(
        itertools.permutations("abcde"[:member_count]),
        itertools.product([True], *[[False, True]] * (member_count - 1)),
        itertools.product([False, True], repeat=member_count),
    ):
        members = {
            index: Announcement(
                replace(VOTER.state, name=names[index]), is_copy[index], log_position=(1, int(0 < index < quorum_size))
            )
            for index in indexes
            if is_up[index]
        }
        started = [
            member
            for member in members.values()
            if decide_admission(member, [peer for peer in members.values() if peer is not member], member_count - 1)
            is MemberAdmission.START
        ]
        assert sum(member.log_position == (1, 0) for member in started) < quorum_size
        assert len(started) >= quorum_size or len(members) <= quorum_size
