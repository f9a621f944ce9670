"""A job's availability follows the arrivals and departures of workers, at a cost that depends only on their roots."""

from random import Random
from unittest import mock

import pytest

from livehist.master.availability import Availability
from livehist.master.machine import MasterMachine
from livehist.model.queries import ChunkFailure, FailureKind
from tests.unit.scheduling_fakes import FakeChild, build_job, build_member

ROOTS = [f"disk{index}" for index in range(60)]


def start_cluster(generator):
    machine = MasterMachine("master", 1, [])
    sites = [FakeChild(machine, name) for name in "abc"]
    _, plan = build_job(generator.sample(ROOTS, generator.randint(1, 2)) for _ in range(100))
    return machine, sites, plan


def describe_availability(availability, plan):
    usable = {site: availability.list_usable_chunks(plan.all_chunks, site) for site in availability.local_by_site}
    return (
        availability.readable,
        availability.blocked,
        availability.local_by_site,
        availability.excluded_by_site,
        usable,
    )


@pytest.mark.parametrize("seed", range(10))
def test_incremental_update_equals_a_full_one(seed):
    machine, sites, plan = start_cluster(generator := Random(seed))
    incremental, full = Availability(plan), Availability(plan)
    for _ in range(200):
        site, root = generator.choice(sites), generator.choice(ROOTS)
        site.uplink.set_member(build_member(root, 1, roots=(root,)))
        if generator.random() < 0.4:
            site.uplink.remove_member(root)
        site.send_report(None, now=0.0)
        chunk, kind = generator.choice(plan.chunks), generator.choice([FailureKind.READ, FailureKind.CRASH])
        failure = ChunkFailure(chunk.index, kind, "error", chunk.file.replicas[0])
        if generator.random() < 0.1:
            for availability in (incremental, full):
                availability.record_failure(failure, machine.children[site.uplink.name], plan.all_chunks, 0.0)
                availability.set_slow_roots(site.uplink.name, [root])
        full._topology_version = None
        for availability in (incremental, full):
            availability.update_readable_chunks(machine._topology, plan.all_chunks, 0.0)
        assert describe_availability(incremental, plan) == describe_availability(full, plan)


@pytest.mark.parametrize("roots", [(), ("other",), ("disk7",)])
def test_arrival_locates_only_the_chunks_on_its_roots(roots):
    machine, sites, plan = start_cluster(Random(0))
    (availability := Availability(plan)).update_readable_chunks(machine._topology, plan.all_chunks, 0.0)
    sites[0].uplink.set_member(build_member("new", 1, roots=roots))
    sites[0].send_report(None, now=0.0)
    with mock.patch.object(availability, "_locate_chunks", wraps=availability._locate_chunks) as locate_chunks:
        availability.update_readable_chunks(machine._topology, plan.all_chunks, 0.0)
    expected = [plan.chunks_by_replica[root] for root in roots if root in ROOTS]
    assert [call.args[1] for call in locate_chunks.call_args_list] == expected
