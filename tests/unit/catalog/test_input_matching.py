"""Friends and entry lists match the files of a query exactly, or are refused."""

import itertools
import time

import awkward as ak
import numpy as np
import pytest
import uproot
from msgspec.structs import replace
from pyroaring import BitMap

import livehist
from livehist.catalog.computed_friends import ComputedFriend, FriendVersion
from livehist.catalog.names import list_aliases
from livehist.catalog.selections import parse_entries, select_entries
from livehist.errors import InvalidRequestError
from livehist.model.entries import FileSelection, encode_entries
from livehist.model.files import DatasetInfo, Origin
from tests.unit.catalog.test_catalog_scan import SimulatedCluster, build_record
from tests.unit.storage_fakes import run_with_virtual_clock

A, B, C = map(build_record, "abc")
CHANGED_B = replace(B, fingerprint=b"changed")


def select_file(dataset, file, entries=(1,)):
    return FileSelection(dataset, file.name, file.content_key, encode_entries(BitMap(entries)))


@pytest.mark.parametrize("files", [[A, CHANGED_B], [A, replace(CHANGED_B, name="renamed")], [A]])
def test_selected_file_is_not_left_out_under_another_dataset_name(files):
    with pytest.raises(InvalidRequestError, match="entries names b of data set 'dy'"):
        select_entries({"glob": files}, [select_file("dy", A), select_file("dy", B)])


def test_only_a_whole_dataset_or_an_empty_selection_may_be_absent():
    selections = [select_file("dy", A), select_file("tt", B), select_file("dy", C, [])]
    assert [file.name for file in select_entries({"glob": [A]}, selections)["glob"]] == ["a"]
    with pytest.raises(InvalidRequestError, match="entries names b of data set 'tt'"):
        select_entries({"glob": [A, CHANGED_B]}, selections)


def test_file_without_entries_is_no_changed_file_unless_it_has_a_selected_name():
    selections, emptied_b = [select_file("dy", A), select_file("tt", B)], replace(CHANGED_B, entry_count=0)
    assert [file.name for file in select_entries({"glob": [A, replace(C, entry_count=0)]}, selections)["glob"]] == ["a"]
    with pytest.raises(InvalidRequestError, match="entries names b of data set 'tt'"):
        select_entries({"glob": [A, emptied_b]}, selections)
    with pytest.raises(InvalidRequestError, match="entries names b of data set 'tt'"):
        select_entries({"user/dy": [A], "user/tt": [replace(emptied_b, name="new")]}, selections)


@pytest.mark.parametrize("moved_file", [B, CHANGED_B, replace(B, name="renamed")])
def test_file_that_has_moved_between_the_datasets_of_an_entry_list_is_refused(moved_file):
    selections = [select_file("dy", A), select_file("tt", B)]
    with pytest.raises(InvalidRequestError, match="b of data set 'tt', but the query has that file in 'dy'"):
        select_entries({"dy": [A, moved_file]}, selections)
    assert [file.name for file in select_entries({"dy": [A, B]}, [*selections, select_file("dy", B, [])])["dy"]] == [
        "a"
    ]


def test_refusal_for_datasets_that_share_files_names_a_filter_that_works():
    ranges = [livehist.EventRange("low", "a", 0, 5), livehist.EventRange("high", "b", 6, 10)]
    with pytest.raises(InvalidRequestError, match=r"item\.dataset == 'low'"):
        select_entries({"low": [A, B]}, parse_entries(ranges))
    selections = parse_entries([item for item in ranges if item.dataset == "low"])
    assert [file.name for file in select_entries({"low": [A, B]}, selections)["low"]] == ["a"]


def describe_skim(name):
    return DatasetInfo(name, "user_a", "", 1, 1, 1, 0, {}, shared_with=("user_b",))


def test_shared_friend_of_its_owners_skim_is_not_that_of_a_skim_with_the_same_name():
    versions = [
        FriendVersion("f", source, [replace(A, name=source, alignment=(A.content_key, 0))], source)
        for source in ("skim", "user_a/skim")
    ]
    friend = ComputedFriend("user_b/f", versions, {"skim": list_aliases(describe_skim("skim"), "user_b")})
    assert friend.attach_parts("skim", [A], {"a": 10})[0].friends[0].file.name == "user_a/skim"


def test_unqualified_name_is_no_alias_of_another_users_skim():
    assert list_aliases(describe_skim("skim"), "user_b") == {"user_a/skim", "user_a::skim"}


@pytest.mark.parametrize("dataset", ["skim", "user_a/skim", "user_a::skim"])
@pytest.mark.parametrize("sources", list(itertools.permutations(["skim", "user_a/skim", "user_a::skim"], 2)))
def test_friend_of_a_skim_is_the_newest_under_either_spelling(dataset, sources):
    versions = [
        FriendVersion("f", source, [replace(A, name=name, alignment=(A.content_key, 0))], name)
        for source, name in zip(sources, ("new", "old"), strict=True)
    ]
    (file,) = ComputedFriend("f", versions, {dataset: list_aliases(describe_skim("skim"), "user_a")}).attach_parts(
        dataset, [A], {"a": 10}
    )
    assert file.friends[0].file.name == "new"


def build_version(query_id, *sources):
    files = [replace(file, name=query_id, alignment=(file.content_key, 0)) for file in sources]
    return FriendVersion("f", "".join(file.name for file in sources), files, query_id)


def list_producers(*versions):
    files = ComputedFriend("f", list(versions)).attach_parts("all", [A, B, C], dict.fromkeys("abc", 10))
    return {file.friends[0].file.name for file in files}


def test_friend_comes_from_the_newest_query_that_covers_the_dataset():
    full_versions = build_version("full", A, B), build_version("full", C)
    assert list_producers(build_version("trial", A), *full_versions, build_version("old", A, B, C)) == {"full"}


def test_friends_of_several_queries_are_not_mixed():
    with pytest.raises(InvalidRequestError, match="no single version of friend 'f'"):
        list_producers(build_version("trial", C), build_version("full", A, B))
    with pytest.raises(InvalidRequestError, match=r"does not cover the entries .* of c"):
        list_producers(build_version("trial", A), build_version("full", A, B))


@run_with_virtual_clock
async def test_versions_of_a_friend_are_ordered_by_their_commits(monkeypatch):
    cluster, now = SimulatedCluster(), time.time()
    for source, clock_offset in [("first", 3600), ("second", 0)]:
        await cluster.start_leader()
        monkeypatch.setattr(time, "time", lambda offset=clock_offset: now + offset)
        async with cluster.catalog.prepare_entry(source, "user", [A], {}) as entry:
            origin = Origin("friend", "f", source, "", "", {source: entry.info.manifest_blob}, {})
            await cluster.catalog.commit_derived_entries([replace(entry, info=replace(entry.info, origin=origin))])
    first, second = (cluster.catalog.get_dataset(name, "user") for name in ("first", "second"))
    assert first.registered_at < second.registered_at


def test_friend_is_checked_under_its_stored_names(tmp_path):
    jets = ak.zip({"pt": [[1.0, np.nan], []], "eta": [[0.0, 0.0], []]})
    with uproot.recreate(path := tmp_path / "a.root") as file:
        file.mktree("Events", {"Jet": jets.type.content}).extend({"Jet": jets})

    def write_friend(build_records):
        def process(events):
            return livehist.Friend(build_records(events), "f")

        livehist.run_local(process, path, derived_directory=tmp_path / "derived")

    def build_jets(events, **fields):
        return {"Jet": ak.zip({"pt": events.Jet_pt, **fields}, parameters={"collection_name": "Jet"})}

    for build_records in (
        lambda events: {"Jet.pt": 2 * events.Jet_pt},
        lambda events: build_jets(events, pt=2 * events.Jet_pt),
    ):
        with pytest.raises(livehist.QueryFailedError, match=r"columns \['Jet_pt'\]"):
            write_friend(build_records)
    write_friend(lambda events: build_jets(events, corrected_pt=2 * events.Jet_pt))
