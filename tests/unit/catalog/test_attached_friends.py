"""The pairing of existing friend files, and the trees that ROOT would not join by entry number."""

import hashlib
from pathlib import Path

import pytest
import uproot

import livehist
from livehist.catalog.friend_pairing import ListedFiles, pair_files
from livehist.catalog.manifests import assign_public_names
from livehist.model.files import FilePattern, FileRecord

ORDERS_PATH = Path(__file__).parents[2] / "root_files/entry_orders.root"


def list_files(names, is_explicit=False, entry_counts=(5, 5, 5)):
    files = [FileRecord(name, "T", 1, count, b"", ()) for name, count in zip(names.split(), entry_counts, strict=False)]
    patterns = [FilePattern(f"/store/{name}", "T") for name in (names.split() if is_explicit else "*")]
    sorted_files = sorted(files, key=lambda file: file.name)
    file_indexes = [[sorted_files.index(file)] for file in files] if is_explicit else [range(len(files))]
    return ListedFiles(patterns, sorted_files, file_indexes)


@pytest.mark.parametrize(
    ("names", "friend_names", "options"),
    [
        ("tt.root tt_1.root tt_2.root", "f/tt_friend.root f/tt_1_friend.root f/tt_2_friend.root", {}),
        ("2017/nano_2 2017/nano_10 2018/nano_2", "sf_v2/2017_02 sf_v2/2017_10 sf_v2/2018_02", {}),
        ("a/1_2 b/2_1", "z/1_2 y/2_1", {}),
        ("run1/tree_2 run2/tree_1", "bdt_2_run1 bdt_1_run2", {"is_explicit": True}),
        ("dy/job7 tt/job8", "dy/bdt_job8 tt/bdt_job7", {"is_explicit": True}),
        ("run1/job2 run2/job1", "sf/job2_run1 sf/job1_run2", {}),
        ("a b c", "z x y", {"entry_counts": (1, 2, 3)}),
        ("a b c", "z x y", {"is_explicit": True}),
        ("a b/a", "y x", {"is_explicit": True}),
    ],
)
def test_files_are_paired_by_evidence_or_explicit_order(names, friend_names, options):
    main = list_files(names, **options)
    pairs = zip(main.files, pair_files(main, "f", list_files(friend_names, **options)), strict=True)
    assert {(file.name, other.name) for file, other in pairs} == set(
        zip(names.split(), friend_names.split(), strict=True)
    )


@pytest.mark.parametrize(
    ("friend_names", "is_explicit", "message"),
    [("f_1 f_2", False, "one by one"), ("f_1 f_0", True, "other pairs"), ("f/1 f/0", True, "other pairs")],
)
def test_ambiguous_pairs_are_refused(friend_names, is_explicit, message):
    with pytest.raises(livehist.RegistrationError, match=message):
        pair_files(list_files("0 1", is_explicit), "f", list_files(friend_names, is_explicit))


def test_positions_that_contradict_a_shared_label_pair_nothing():
    with pytest.raises(livehist.RegistrationError, match="one by one"):
        pair_files(list_files("run1/tree_2 run2/tree_1"), "f", list_files("bdt_2_run1 bdt_1_run2"))


def read_friend_values(tree, friend_tree):
    friends = {"F": f"{ORDERS_PATH}:{friend_tree}"} if friend_tree else {}
    return livehist.run_local(lambda events: events.y[:2].tolist(), f"{ORDERS_PATH}:{tree}", friends=friends).outputs


def test_indexed_friend_in_the_order_of_its_main_tree_is_read():
    assert read_friend_values("Events", "Indexed") == [7, 8]


@pytest.mark.parametrize(
    ("tree", "friend_tree", "message"),
    [
        ("Shifted", "Indexed", "its branch 'key' differs"),
        ("ReshuffledEvents", "Indexed", "lacks a branch of its TTreeIndex"),
        ("Events", "Reshuffled", "kEntriesReshuffled"),
        ("ReshuffledEvents", "Plain", "kEntriesReshuffled"),
        ("WithStoredFriend", None, "kEntriesReshuffled"),
    ],
)
def test_friend_that_root_would_not_join_by_entry_is_refused(tree, friend_tree, message):
    with pytest.raises(livehist.QueryFailedError, match=message):
        read_friend_values(tree, friend_tree)


def test_run_local_pairs_files_in_their_explicit_order(tmp_path):
    paths = [tmp_path / f"{name}.root" for name in "abzy"]
    for path, branch, value in zip(paths, "xxyy", [1, 2, 10, 20], strict=True):
        with uproot.recreate(path) as file:
            file.mktree("Events", {branch: "int64"}).extend({branch: [value]})
    view = livehist.run_local(lambda events: (events.x + events.y).tolist(), paths[:2], friends={"F": paths[2:]})
    assert view.outputs == [11, 22]


def name_downloads(numbers):
    urls = [f"https://host.invalid/download?file={number}" for number in numbers]
    return assign_public_names(
        [FileRecord(url, "T", 1, 5, hashlib.sha256(url.encode()).digest(), (), (url,)) for url in urls]
    )


def test_urls_that_differ_only_in_parameters_are_paired_by_those():
    files = name_downloads([1, 10, 2])
    main = ListedFiles([FilePattern("*", "T")], files, [range(3)])
    pairs = pair_files(main, "weights", list_files("w_1 w_2 w_10"))
    assert [file.name for file in pairs] == [f"w_{file.replicas[0].partition('=')[2]}" for file in files]


def test_name_of_a_url_does_not_depend_on_the_other_urls():
    assert set(name_downloads([8, 9])) < set(name_downloads([1, 10, 8, 9]))
