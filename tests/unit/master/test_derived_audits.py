"""The rate of the audits that changed digests cause."""

import pytest

from livehist.master.derived.audit import Inventory, References
from livehist.master.derived.machine import DerivedMachine, RepairFiles, RequestDigests, TakeInventory
from livehist.master.derived.placement import StoreNode
from livehist.master.derived.query_files import RepairOutcome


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
