"""What a publication does when workers are absent or fail."""

import re
from collections import Counter

import pytest
from pyroaring import BitMap

from livehist.catalog.derived import Product, group_small_parts
from livehist.master.derived.placement import MAX_ABSENCE_SECONDS, CopyPlacement, StoreNode
from livehist.master.derived.publication import Publication
from livehist.model.derived import OUTDATED_PART_ERROR, DerivedPart, Encoding, Target
from livehist.model.derived_messages import CombineParts
from livehist.model.files import FileRecord
from tests.unit.derived_fakes import FakeStores, build_type_key
from tests.unit.scheduling_fakes import build_job


def create_publication(type_names):
    job, plan = build_job("ab")
    parts = []
    for rank, type_name in enumerate(type_names):
        file = FileRecord(f"query/{rank}.root", "Events", 1, 10, b"", (0, 10), ("a", "b"))
        parts.append(DerivedPart(file, rank, 0, b"", Encoding(), build_type_key(type_name)))
    return Publication(job, plan, {Target("snapshot", "skim", "data"): tuple(parts)}, {}, (), now=0.0)


def fail_attempts(publication):
    while attempts := list(publication.start_attempts({"a": 1}, Counter(), now=0.0)):
        publication.finish_attempt(*attempts[0], "the worker was lost", now=0.0)


def test_type_promotion_waits_for_workers_to_attach_to_a_new_leader():
    publication = create_publication([b"int64", b"float64"])
    assert list(publication.start_attempts({}, Counter(), now=0.0)) == []
    assert publication.unaudited_files is None
    assert len(list(publication.start_attempts({"a": 2}, Counter(), now=5.0))) == 2


def test_failed_type_promotion_is_retried():
    fail_attempts(publication := create_publication([b"int64", b"float64"]))
    assert len(list(publication.start_attempts({"a": 2}, Counter(), now=5.0))) == 2


CUT_LINKS = {"ab", "ac", "ad", "ae"}


def start_publication(roots, first_replicas, second_replicas, type_names=(b"int64", b"int64"), size=3 << 20):
    stores = FakeStores(roots)
    stores.advance(1)
    files = [stores.write_file(item, rank, size=size) for rank, item in enumerate([first_replicas, second_replicas])]
    return stores, stores.start_publication(files, map(build_type_key, type_names))


def has_intact_files(stores, publication):
    return all(
        set(file.replicas) <= set(stores.list_intact_roots(file.name)) for file in publication.files_by_name["skim"]
    )


def test_parts_with_different_types_are_never_published(monkeypatch):
    stores, publication = start_publication("a0 a1", "a0 a1", "a0 a1", [b"int64", b"float64"])
    monkeypatch.setattr(stores, "_write_part", lambda *_: "the executor has died")
    stores.advance(publication.job.options.unavailable_timeout + 5)
    assert publication.has_ended and publication.files_by_name is None
    assert list(publication.failed_chunks_by_reason.values()) == [BitMap([0, 1])]


def test_parts_with_equal_types_are_published_uncombined(monkeypatch):
    stores, publication = start_publication("a0 a1", "a0 a1", "a0 a1", size=1)
    monkeypatch.setattr(stores, "_write_part", lambda *_: "the executor has died")
    stores.advance(15)
    assert publication.files_by_name == {"skim": stores.saved_files}


def test_small_parts_are_combined_although_no_site_has_attached_to_a_new_leader_yet():
    stores, publication = start_publication("", "a0 a1", "a0 a1", size=1)
    stores.advance(3)
    stores.attach_nodes("a0", "a1")
    stores.advance(5)
    assert [file.entry_count for file in publication.files_by_name["skim"]] == [20]


def test_part_is_recomputed_only_after_its_own_copies_were_unreachable_for_the_timeout():
    stores, publication = start_publication("c0 c1", "a0", "b0")
    timeout = publication.job.options.unavailable_timeout
    for attached_root, detached_root in [("b0", "a0"), ("a0", "b0"), ("b0", "a0")]:
        stores.full_roots = {"a0", "b0", "c0", "c1"}
        stores.detach_nodes(detached_root)
        stores.attach_nodes(attached_root)
        stores.advance(0.6 * timeout)
    assert stores.recomputed_ranks == []
    stores.advance(0.6 * timeout)
    assert stores.recomputed_ranks == [0]


def test_earlier_outage_does_not_shorten_the_timeout():
    stores, publication = start_publication("a0 c0 c1", "b0 b1", "c0 c1")
    timeout, stores.delays_attempts, stores.full_roots = publication.job.options.unavailable_timeout, True, {"a0"}
    stores.advance(0.75 * timeout)
    stores.detach_nodes("c0", "c1")
    stores.advance(0.4 * timeout)
    stores.attach_nodes("c0", "c1")
    stores.advance(timeout)
    stores.detach_nodes("c0", "c1")
    stores.delays_attempts = False
    stores.advance(0.4 * timeout)
    stores.attach_nodes("c0", "c1")
    stores.advance(10)
    assert (set(stores.recomputed_ranks), publication.has_ended) == ({0}, True)


def test_files_that_are_lost_during_a_slow_repair_are_recomputed():
    stores, publication = start_publication("a1 a2 a3", "a0 a1", "a2 a3")
    stores.delays_repairs = True
    stores.advance(5)
    stores.erase_disks("a2", "a3")
    stores.advance(5)
    stores.delays_repairs = False
    stores.advance(10)
    assert stores.recomputed_ranks == [1]
    assert has_intact_files(stores, publication)


def test_files_that_return_during_a_slow_repair_are_not_recomputed():
    stores, publication = start_publication("a4", "a0 a1", "a2 a3")
    stores.advance(3)
    stores.delays_repairs = True
    stores.attach_nodes("a0")
    stores.advance(3)
    stores.attach_nodes("a1", "a2", "a3")
    stores.advance(2 * publication.job.options.unavailable_timeout)
    stores.delays_repairs = False
    stores.advance(10)
    assert stores.recomputed_ranks == []
    assert has_intact_files(stores, publication)


@pytest.mark.parametrize(("corrupt_roots", "expected_ranks"), [(["a0"], []), (["a0", "a1"], [0])])
def test_corrupt_part_is_repaired_or_recomputed(corrupt_roots, expected_ranks):
    stores, publication = start_publication("a0 a1", "a0 a1", "a0 a1")
    for root in corrupt_roots:
        stores.disks[root][stores.saved_files[0].name] = False
    stores.advance(10)
    assert stores.recomputed_ranks == expected_ranks
    assert has_intact_files(stores, publication)


@pytest.mark.parametrize("timeout_fraction", [0.5, 1.5, 3])
def test_promotion_succeeds_after_an_outage_of_any_length(timeout_fraction):
    stores, publication = start_publication("a0 a1", "a0 a1", "b0 b1", [b"int64", b"float64"])
    stores.advance(timeout_fraction * publication.job.options.unavailable_timeout)
    stores.attach_nodes("b0", "b1")
    stores.advance(15)
    assert stores.recomputed_ranks == [1] * (timeout_fraction > 2)
    assert has_intact_files(stores, publication)


def test_promotion_reads_parts_from_their_current_replicas():
    stores, publication = start_publication("a2 a3", "a0 a1", "a0 a1", [b"int64", b"float64"])
    stores.disks.update(a2=stores.disks.pop("a0"), a3=stores.disks.pop("a1"))
    stores.attach_nodes("a2", "a3", incarnation="second")
    stores.advance(15)
    assert stores.recomputed_ranks == []
    assert has_intact_files(stores, publication)


@pytest.mark.parametrize(("old_names", "expected_ranks"), [(b"columns ", []), (b"records ", [0])])
def test_part_that_an_earlier_release_saved_with_other_columns_is_recomputed(old_names, expected_ranks):
    stores = FakeStores("a0 a1")
    files = [stores.write_file("a0 a1", rank) for rank in range(2)]
    publication = stores.start_publication(files, [build_type_key(b"int64", old_names)[:16], build_type_key(b"int64")])
    stores.advance(10)
    assert stores.recomputed_ranks == expected_ranks
    assert has_intact_files(stores, publication)


def test_part_that_an_executor_cannot_convert_is_recomputed(monkeypatch):
    def write_part(request, root):
        is_outdated = isinstance(request, CombineParts) and not request.parts[0].promotion_key
        return f"cannot combine: {OUTDATED_PART_ERROR}" if is_outdated else original_write(request, root)

    stores = FakeStores("a0 a1")
    original_write, files = stores._write_part, [stores.write_file("a0 a1", rank) for rank in range(2)]
    monkeypatch.setattr(stores, "_write_part", write_part)
    publication = stores.start_publication(files, [build_type_key(b"int64")[:16], build_type_key(b"int64")])
    stores.advance(10)
    assert stores.recomputed_ranks == [0]
    assert has_intact_files(stores, publication)


def test_parts_are_published_although_the_other_site_is_full(monkeypatch):
    monkeypatch.setattr("livehist.master.derived.audit.MAX_VERIFIED_FILE_COUNT", 1)
    stores, publication = start_publication("a0 a1 b0", "a0 a1", "a0 a1")
    stores.full_roots = {"b0"}
    stores.advance(20)
    assert stores.recomputed_ranks == []
    assert has_intact_files(stores, publication)


def test_files_of_an_output_directory_need_no_promotion_after_an_upgrade():
    files = [FileRecord(f"query/{rank}", "", 1, 0, b"", (0,)) for rank in range(2)]
    parts = [DerivedPart(file, rank, 0, b"", None, bytes(16 + 8 * rank)) for rank, file in enumerate(files)]
    groups = group_small_parts(Product([Target("files", "out", "data")], parts))
    assert [group.needs_combination for group in groups] == [False, False]


@pytest.mark.parametrize(
    "cut_links",
    [CUT_LINKS, *({link} for link in sorted(CUT_LINKS)), *(CUT_LINKS - {link} for link in sorted(CUT_LINKS))],
)
@pytest.mark.parametrize("file_count", [1, 6])
def test_every_file_is_at_a_second_site_at_the_publication_if_any_is_reachable(cut_links, file_count):
    stores = FakeStores("a0 a1 a2 b0 b1 c0 c1 d0 e0")
    files, stores.cut_links = [stores.write_file("a0 a1", rank) for rank in range(file_count)], cut_links
    publication = stores.start_publication(files, file_count * [build_type_key(b"int64")])
    while not publication.has_ended:
        assert stores.now < 20
        stores.advance(0.5)
    site_counts = {
        len({root[0] for root in file.replicas}) for files in publication.files_by_name.values() for file in files
    }
    assert site_counts == {1 if cut_links == CUT_LINKS else 2}


@pytest.mark.parametrize("full_roots", [{"b0"}, {"b1"}, {"b0", "b1"}, {"b0", "b1", "b2"}])
@pytest.mark.parametrize("max_copy_count", [1, None])
def test_every_file_is_at_a_second_site_at_the_publication_if_a_node_there_has_space(full_roots, max_copy_count):
    stores = FakeStores("a0 a1 b0 b1 b2")
    files = [stores.write_file("a0 a1", rank) for rank in range(6)]
    stores.full_roots, stores.max_copy_count = full_roots, max_copy_count
    publication = stores.start_publication(files, 6 * [build_type_key(b"int64")])
    while not publication.has_ended:
        assert stores.now < 20
        stores.advance(0.5)
    copy_counts = {len(file.replicas) for files in publication.files_by_name.values() for file in files}
    assert copy_counts == {2 if len(full_roots) == 3 else 3}


@pytest.mark.parametrize("free_root", [f"b{index}" for index in range(8)])
def test_publication_finds_the_only_remote_node_with_space(free_root):
    stores = FakeStores("a0 a1 b0 b1 b2 b3 b4 b5 b6 b7")
    stores.full_roots = stores.nodes.keys() - {free_root}
    publication = stores.start_publication([stores.write_file("a0 a1")], [build_type_key(b"int64")])
    while not publication.has_ended:
        assert stores.now < 20
        stores.advance(0.5)
    assert [file.replicas for files in publication.files_by_name.values() for file in files] == [
        ("a0", "a1", free_root)
    ]


def test_writer_is_offered_the_submaster_of_a_site_with_few_workers():
    slot_counts = {"a0": 1, "b0": 1, "b-submaster": 0}
    (placement := CopyPlacement()).set_nodes(
        {root: StoreNode(root[0], "", "", n) for root, n in slot_counts.items()}, 0
    )
    assert placement.list_remote_candidates("a0") == ["b0", "b-submaster"]


@pytest.mark.parametrize(("timeout_fraction", "expected_ranks"), [(0.5, []), (1.1, [1])])
def test_part_that_has_long_been_unreachable_is_recomputed_at_once(timeout_fraction, expected_ranks):
    stores = FakeStores("a0 a1 b0 b1")
    files = [stores.write_file(replicas, rank) for rank, replicas in enumerate(["a0 a1", "b0 b1"])]
    stores.is_running = True
    stores.advance(100)
    stores.detach_nodes("b0", "b1")
    stores.advance(timeout_fraction * build_job("ab")[0].options.unavailable_timeout)
    stores.start_publication(files, [build_type_key(b"int64")] * 2)
    stores.advance(10)
    assert stores.recomputed_ranks == expected_ranks


def test_lost_part_is_logged_with_the_state_of_each_copy(caplog):
    stores, publication = start_publication("a0 a1", "a0 a1 b0", "a0 a1")
    stores.disks["a0"][name := stores.saved_files[0].name] = False
    del stores.disks["a1"][name]
    stores.advance(publication.job.options.unavailable_timeout + 10)
    (message,) = (item for item in caplog.messages if item.startswith("recomputing"))
    reasons = r"a0: corrupt; a1: not in its listing; b0: not attached for 6\d s"
    assert re.fullmatch(rf"recomputing lost file {name} of \S+ \[0, \d+\): {reasons}", message)


def test_copy_of_a_repair_is_awaited_although_the_recorded_ones_are_lost():
    stores = FakeStores("a0 a1 a2")
    stores.saved_files, stores.is_running = [stores.write_file("a0 a1")], True
    stores.advance(5)
    stores.detach_nodes("a1")
    stores.advance(3 * MAX_ABSENCE_SECONDS)
    assert stores.list_intact_roots(stores.saved_files[0].name) == ["a0", "a1", "a2"]
    stores.detach_nodes("a2")
    stores.machine.suspect_files([stores.saved_files[0].name])
    stores.advance(5)
    stores.erase_disks("a0")
    publication = stores.start_publication(stores.saved_files, [build_type_key(b"int64")])
    stores.advance(20)
    stores.attach_nodes("a2")
    stores.advance(10)
    assert (stores.recomputed_ranks, publication.has_ended) == ([], True)


@pytest.mark.parametrize(("is_inherited", "seconds", "expected_ranks"), [(1, 30, []), (1, 90, [0]), (0, 30, [0])])
def test_new_leader_awaits_nodes_that_may_have_its_predecessors_copies(is_inherited, seconds, expected_ranks):
    stores, publication = start_publication("a0 a1", "a0 a1", "a0 a1")
    stores.inherits_files, name = is_inherited, stores.saved_files[0].name
    stores.disks["b0"][name] = stores.disks["a0"].pop(name) and stores.disks["a1"].pop(name)
    stores.advance(seconds)
    stores.attach_nodes("b0")
    stores.advance(10)
    assert stores.recomputed_ranks == expected_ranks
    assert has_intact_files(stores, publication)


def test_publication_of_inherited_parts_fails_if_no_node_ever_attaches():
    stores, publication = start_publication("", "a0 a1", "a0 a1")
    stores.inherits_files = True
    stores.advance(3 * publication.job.options.unavailable_timeout)
    assert publication.has_ended and publication.files_by_name is None
