"""The placement, verification, repair and collection of published derived files, and drains."""

import pytest

from livehist.master.derived.machine import SCRUB_INTERVAL_SECONDS
from livehist.model.derived import JobTag
from tests.unit.derived_fakes import FakeStores


def list_sites(roots):
    return sorted(root[0] for root in roots)


def test_unreferenced_file_is_deleted_only_if_its_job_is_in_the_history():
    stores = FakeStores("a0 a1")
    stores.write_file("a0 a1")
    kept_files = [stores.write_file("a0 a1", tag=tag) for tag in (JobTag("12345678", 1), JobTag())]
    stores.advance(10)
    assert [set(stores.disks[root]) for root in ("a0", "a1")] == 2 * [{file.name for file in kept_files}]


def test_copy_that_is_deleted_is_not_reported_as_corrupt(caplog):
    stores = FakeStores("a0 a1 a2")
    name = stores.add_published_file("a0 a1")
    stores.is_running = True
    stores.advance(2)
    stores.machine.suspect_files([name])
    stores.advance(2)
    stores.disks["a2"][name], stores.is_running = True, False
    stores.attach_nodes("a2", incarnation="second")
    stores.advance(10)
    assert (stores.list_intact_roots(name), caplog.records) == (["a0", "a1"], [])


def test_file_of_an_earlier_release_is_deleted_with_its_data_set():
    stores = FakeStores("a0 a1")
    stores.manifest_files = [stores.write_file("a0 a1", tag=JobTag())]
    unknown_file = stores.write_file("a0", tag=JobTag())
    stores.advance(10)
    stores.manifest_files = []
    stores.advance(10)
    assert stores.disks == {"a0": {unknown_file.name: True}, "a1": {}}


def test_file_gets_a_third_copy_as_soon_as_another_site_is_attached():
    stores = FakeStores("a0 a1 a2")
    name = stores.add_published_file("a0 a1")
    stores.advance(100)
    assert stores.list_intact_roots(name) == ["a0", "a1"]
    stores.attach_nodes("b0", "b1")
    stores.advance(1)
    assert list_sites(stores.list_intact_roots(name)) == ["a", "a", "b"]
    assert sorted(stores.manifest_files[0].replicas) == stores.list_intact_roots(name)


@pytest.mark.parametrize(("full_roots", "expected_root"), [({"b0"}, "b1"), ({"b1"}, "b0")])
def test_copy_at_another_site_avoids_a_full_disk(full_roots, expected_root):
    stores = FakeStores("a0 a1 a2 b0 b1")
    stores.full_roots, name = full_roots, stores.add_published_file("a0 a1")
    stores.advance(20)
    assert stores.list_intact_roots(name) == ["a0", "a1", expected_root]


def test_file_is_spread_again_after_a_long_outage_of_a_site():
    stores = FakeStores("a0 a1 a2 b0 b1")
    name = stores.add_published_file("b0 b1 a0")
    stores.advance(5)
    stores.detach_nodes("b0", "b1")
    stores.advance(70)
    assert list_sites(stores.manifest_files[0].replicas) == ["a", "a"]
    stores.attach_nodes("b0", "b1")
    stores.advance(20)
    assert set(list_sites(stores.list_intact_roots(name))) == {"a", "b"}
    assert sorted(stores.manifest_files[0].replicas) == stores.list_intact_roots(name)
    assert len(stores.manifest_files[0].replicas) == 3


def test_copies_on_one_host_are_separated_once_there_is_another():
    stores = FakeStores("a0 a1")
    name = stores.add_published_file("a0 a1")
    stores.advance(5)
    stores.attach_nodes("a2", host="other")
    stores.advance(20)
    assert stores.list_intact_roots(name) == ["a0", "a2"]


@pytest.mark.parametrize("trigger", ["read error", "restart", "scrub"])
def test_corrupt_copy_is_replaced_from_the_intact_one(trigger):
    stores = FakeStores("a0 a1 a2")
    name = stores.add_published_file("a0 a1")
    stores.advance(5)
    stores.disks["a0"][name] = False
    if trigger == "read error":
        stores.machine.suspect_files([name])
    elif trigger == "restart":
        stores.attach_nodes("a0", incarnation="second")
    else:
        stores.now += SCRUB_INTERVAL_SECONDS
    stores.advance(5)
    assert stores.list_intact_roots(name) == ["a0", "a1"]


def test_file_whose_copies_are_all_corrupt_stays_and_stops_no_other_repair():
    stores = FakeStores("a0 a1")
    names = [stores.add_published_file("a0 a1", rank) for rank in range(3)]
    stores.advance(5)
    stores.disks["a0"][names[0]] = False
    stores.erase_disks("a1")
    stores.advance(20)
    assert stores.disks == {
        "a0": dict(zip(names, [False, True, True], strict=True)),
        "a1": dict.fromkeys(names[1:], True),
    }


@pytest.mark.parametrize("corrupt_root", ["a0", "a1"])
def test_drain_leaves_two_intact_copies_although_one_was_corrupt(corrupt_root):
    stores = FakeStores("a0 a1 a2")
    name = stores.add_published_file("a0 a1")
    stores.advance(5)
    stores.disks[corrupt_root][name] = False
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    for _ in range(60):
        stores.advance(0.5)
        assert stores.machine.is_needed("a0") or {"a1", "a2"} <= set(stores.list_intact_roots(name))
    assert not stores.machine.is_needed("a0")


def test_drain_reports_a_full_disk_and_continues_once_there_is_space():
    stores = FakeStores("a0 a1 a2")
    stores.add_published_file("a0 a1")
    stores.full_roots.add("a2")
    stores.advance(5)
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    stores.advance(15)
    assert "no space" in stores.machine.find_drain_error("a0")
    stores.full_roots.clear()
    stores.machine.restart_drain("a0", stores.now)
    assert stores.machine.find_drain_error("a0") is None
    stores.advance(10)
    assert not stores.machine.is_needed("a0")


@pytest.mark.parametrize("is_attached", [True, False])
def test_drain_reports_an_unreadable_manifest_unless_the_node_lists_none_of_its_files(is_attached):
    stores = FakeStores("a0 a1 a2 a3")
    name, stores.error = stores.write_file("a0 a1").name, "no master has the blob"
    if not is_attached:
        stores.detach_nodes("a0")
    stores.machine.set_draining_roots(frozenset({"a0", "a2"}), stores.now)
    stores.advance(30)
    assert stores.error in stores.machine.find_drain_error("a0")
    assert not stores.machine.is_needed("a2")
    assert stores.list_intact_roots(name) == ["a0", "a1"]


def test_drain_does_not_wait_for_a_file_that_its_node_has_lost():
    stores = FakeStores("a0 a1 a2")
    stores.add_published_file("a0 a1")
    stores.erase_disks("a0", "a1")
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    stores.advance(5)
    assert not stores.machine.is_needed("a0")


def test_new_leader_needs_a_node_whose_copy_no_record_names():
    stores = FakeStores("a3")
    stores.saved_files = [file := stores.write_file("a0 a1")]
    stores.disks["a2"][file.name] = True
    stores.advance(5)
    stores.attach_nodes("a2")
    assert stores.machine.is_needed("a2")
    stores.advance(5)
    assert stores.machine.is_needed("a2")
    stores.attach_nodes("a4")
    stores.machine.set_draining_roots(frozenset({"a2"}), stores.now)
    stores.advance(5)
    assert not stores.machine.is_needed("a2")
    assert stores.list_intact_roots(file.name) == ["a0", "a1", "a3", "a4"]


@pytest.mark.parametrize("is_winner", [True, False])
def test_drain_closes_the_store_and_waits_for_a_file_that_may_still_be_saved(is_winner):
    stores = FakeStores("a0 a1 a2")
    stores.is_running = True
    stores.advance(5)
    file = stores.write_file("a0 a1")
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    for _ in range(60):
        assert stores.machine.is_needed("a0") and stores.machine.find_drain_error("a0") is None
        stores.advance(0.5)
    assert stores.is_draining_by_root == {"a0": True, "a1": False, "a2": False}
    stores.saved_files = [file if is_winner else stores.write_file("a1 a2")]
    stores.advance(5)
    assert not stores.machine.is_needed("a0")
    assert {"a1", "a2"} <= set(stores.list_intact_roots(stores.saved_files[0].name))
    stores.machine.set_draining_roots(frozenset(), stores.now)
    stores.advance(0.5)
    assert not stores.is_draining_by_root["a0"]


def test_drain_does_not_wait_for_a_site_that_takes_no_copy():
    stores = FakeStores("a0 a1 a2 b0 b1")
    stores.full_roots, name = {"b0", "b1"}, stores.add_published_file("a0 a1")
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    stores.advance(10)
    assert not stores.machine.is_needed("a0")
    stores.full_roots.clear()
    stores.advance(60)
    assert list_sites(stores.list_intact_roots(name)) == ["a", "a", "b"]
    assert sorted(stores.manifest_files[0].replicas) == stores.list_intact_roots(name)


@pytest.mark.parametrize("free_root", ["b1", "b2"])
def test_drain_does_not_release_the_last_copy_at_a_second_site(free_root):
    stores = FakeStores("a0 a1 b0 b1 b2")
    stores.full_roots, name = {"b1", "b2"}, stores.add_published_file("a0 a1 b0")
    stores.machine.set_draining_roots(frozenset({"b0"}), stores.now)
    stores.advance(20)
    assert stores.machine.is_needed("b0") and "no space" in stores.machine.find_drain_error("b0")
    stores.full_roots.remove(free_root)
    stores.machine.restart_drain("b0", stores.now)
    stores.advance(20)
    assert not stores.machine.is_needed("b0")
    assert stores.list_intact_roots(name) == ["a0", "a1", free_root]


def test_reader_gets_a_new_job_only_once_none_of_its_replicas_is_left():
    stores = FakeStores("a0 a1 a2 a3 b0")
    stores.has_reader = True
    stores.add_published_file("a0 a1")
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    stores.advance(20)
    assert (stores.restart_count, stores.machine.is_needed("a0")) == (0, False)
    stores.detach_nodes("a0", "a1")
    stores.advance(2)
    assert stores.restart_count == 1
    assert "b0" in stores.manifest_files[0].replicas


def test_file_does_not_move_from_one_draining_node_to_another():
    stores = FakeStores("a0 a1 a2")
    stores.disks["a0"][stores.add_published_file("a1 a2")] = True
    stores.machine.set_draining_roots(frozenset({"a0", "a1"}), stores.now)
    stores.advance(10)
    assert set(stores.manifest_files[0].replicas) == {"a1", "a2"}
    assert stores.machine.is_needed("a1")


@pytest.mark.parametrize("late_root", ["a1", "a2"])
def test_copy_on_a_drained_node_does_not_release_another_drain(late_root):
    """A new leader audits before `late_root` has attached, and so records the drained a0 as a replica."""
    stores = FakeStores("a0 a1 a2")
    stores.detach_nodes(late_root)
    stores.disks["a0"][name := stores.add_published_file("a1 a2")] = True
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    stores.advance(2)
    stores.attach_nodes(late_root)
    stores.machine.set_draining_roots(frozenset({"a0", "a1"}), stores.now)
    for _ in range(60):
        stores.advance(0.5)
        assert stores.machine.is_needed("a1") and "a1" in stores.list_intact_roots(name)
    stores.attach_nodes("a3")
    stores.advance(10)
    assert not stores.machine.is_needed("a1")
    assert stores.list_intact_roots(name) == ["a2", "a3"]


def test_saved_file_returns_to_its_recorded_replica_once_that_has_space():
    stores = FakeStores("a0 a1 a2")
    stores.saved_files = [file := stores.write_file("a0 a1")]
    stores.erase_disks("a1")
    stores.full_roots.add("a1")
    stores.advance(40)
    assert stores.list_intact_roots(file.name) == ["a0", "a2"]
    stores.full_roots.clear()
    stores.advance(100)
    assert stores.list_intact_roots(file.name) == ["a0", "a1"]


def test_copy_that_becomes_suspect_during_its_repair_is_verified_again():
    stores = FakeStores("a0 a1")
    name = stores.add_published_file("a0 a1")
    stores.advance(5)
    stores.disks["a0"][name], stores.delays_repairs = False, True
    stores.machine.suspect_files([name])
    stores.advance(5)
    outcome = stores._repair_files(stores.delayed_commands.pop())
    stores.disks["a0"][name], stores.delays_repairs = False, False
    stores.machine.suspect_files([name])
    stores.machine.finish_repair("query", outcome, stores.now)
    stores.advance(10)
    assert stores.list_intact_roots(name) == ["a0", "a1"]
