"""Which events cause an audit, and at what rate."""

import pytest

from livehist.master.derived.audit import Inventory, References
from livehist.master.derived.machine import DerivedMachine, RepairFiles, RequestDigests, TakeInventory
from livehist.master.derived.placement import StoreNode
from livehist.master.derived.query_files import RepairOutcome
from tests.unit.derived_fakes import FakeStores


@pytest.mark.parametrize(("node_count", "expected_times"), [(3, [0, 1, 2, 3, 4]), (400, [0, 4])])
def test_restarts_cause_audits_at_a_limited_rate(node_count, expected_times):
    machine, audit_times = DerivedMachine(lambda *_: True), []
    machine.set_references({"query": References(is_running=True)}, now=0.0)
    nodes = {str(index): StoreNode("site", f"host{index}:1", "", 1) for index in range(node_count)}
    for now in (step / 4 for step in range(20)):
        machine.set_nodes(nodes | {"0": nodes["0"]._replace(incarnation=str(now))}, now)
        while commands := machine.take_commands(now):
            for command in commands:
                match command:
                    case RequestDigests(root):
                        machine.receive_digests(root, {"query": 1}, now)
                    case TakeInventory(query_id, references, roots):
                        audit_times.append(now)
                        listings = {root: {"query/part.root"} for root in roots}
                        machine.receive_inventory(query_id, Inventory(references, [], [], listings), now)
                    case RepairFiles(query_id):
                        machine.finish_repair(query_id, RepairOutcome([], [], [], {}, []), now)
    assert audit_times == expected_times


def start_skim():
    stores = FakeStores("a0 a1 a2 b0 b1")
    stores.is_running = True
    save_files(stores, "a0 a1 b0")
    return stores


def save_files(stores, *replica_lists):
    """Commit each by itself, and return the last name."""
    for replicas in replica_lists:
        stores.saved_files.append(stores.write_file(replicas, len(stores.saved_files)))
        stores.advance(3)
    return stores.saved_files[-1].name


def test_commits_of_files_with_all_copies_cause_no_audit():
    audit_count = (stores := start_skim()).audit_count
    save_files(stores, *5 * ["a1 a2 b1"])
    assert stores.audit_count == audit_count


def test_file_that_is_saved_with_two_copies_gets_its_third():
    stores = start_skim()
    assert len(stores.list_intact_roots(save_files(stores, "a0 a1"))) == 3


def test_file_that_is_saved_after_the_repair_of_its_erased_node_is_repaired():
    stores = start_skim()
    file = stores.write_file("a0 a1 b0", rank=1)
    stores.erase_disks("a0")
    stores.advance(10)
    stores.saved_files.append(file)
    stores.advance(3)
    assert stores.list_intact_roots(file.name) == ["a0", "a1", "b0"]


@pytest.mark.parametrize(("fault", "seconds"), [("erase_disks", 3), ("detach_nodes", 65)])
def test_node_that_only_checks_have_seen_is_repaired(fault, seconds):
    stores = start_skim()
    name = save_files(stores, "a1 a2 b1")
    getattr(stores, fault)("a2")
    stores.advance(seconds)
    assert len(set(stores.list_intact_roots(name)) & stores.nodes.keys()) == 3


def test_drain_ignores_an_abandoned_file_unless_it_has_been_saved():
    stores = start_skim()
    files = [stores.write_file(replicas, rank) for rank, replicas in [(1, "a2 a1 b0"), (2, "b1 b0 a0")]]
    stores.machine.set_draining_roots(frozenset({"a2", "b1"}), stores.now)
    stores.advance(10)
    assert stores.machine.is_needed("a2") and stores.machine.is_needed("b1")
    stores.machine.abandon_files("query", {file.name for file in files}, stores.now)
    stores.saved_files.append(files[1])
    stores.delays_repairs = True
    stores.advance(0.5)
    assert stores.machine.is_needed("b1")
    stores.delays_repairs = False
    stores.advance(10)
    assert not (stores.machine.is_needed("a2") or stores.machine.is_needed("b1"))
    assert len(set(stores.list_intact_roots(files[1].name)) - {"b1"}) == 3
