"""Reduce-scatter rounds and flush orders, in the state machines of the sub-master and the worker."""

import itertools
import math
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control.commands import Merge
from livehist.control.uplink import Uplink
from livehist.model.job_directives import Assignment, Contribution, FlushOrder, JobDirective
from livehist.model.job_reports import JobReport
from livehist.outputs.partial import Partial, merge_partials
from livehist.submaster.machine import LogBatch, SubmasterMachine
from livehist.submaster.rounds import PeerGroups, Round, build_trees, is_worthwhile, may_start
from livehist.worker.output_machine import Deliver, OutputMachine
from livehist.worker.output_server import _encode_shards
from tests.unit.output_samples import create_partial
from tests.unit.scheduling_fakes import FakeChild, build_estimate, build_job, build_member

NAMES = "abcdef"


@pytest.fixture(autouse=True)
def allow_small_final_rounds(monkeypatch):
    monkeypatch.setattr("livehist.submaster.rounds.MAX_URGENT_DIRECT_COUNT", 2)


class Site:
    """Each worker stores `chunks_per_worker` chunks."""

    def __init__(self, chunks_per_worker=1, chunk_seconds=10.0, partial_bytes=20_000_000):
        self.machine = SubmasterMachine(build_member(""), ["master"])
        self.packetizer = self.machine.packetizer
        self.packetizer.lease_deadline = math.inf
        self.receive_report = self.machine.receive_report
        self.rounds, self.direct_names, self.workers = [], set(), {}
        self.batches = []
        self._partial_bytes = partial_bytes
        self.workers = {name: FakeChild(self, name) for name in NAMES}
        spec, plan = build_job(NAMES * chunks_per_worker)
        job_directive = JobDirective(spec, [Assignment(plan.chunks)], estimate=build_estimate(chunk_seconds))
        self.packetizer.apply_job_directive("job", job_directive, 0.0)
        self.take_commands(0.0)
        self.ledger = self.packetizer.jobs["job"].ledger
        self._chunks = {
            name: BitMap(item.index for item in plan.chunks if item.file.replicas == (name,)) for name in NAMES
        }

    def take_commands(self, now):
        commands = self.machine.take_commands(now)
        self.rounds += [command for command in commands if isinstance(command, Round)]
        self.batches += [command.batch for command in commands if isinstance(command, LogBatch)]
        for name, worker in self.workers.items():
            if worker.receive_job_directive(commands, now).requested:
                self.direct_names.add(name)
        return commands

    def report_progress(self, names, now, finished_count=1):
        for name in names:
            finished = self._chunks[name][:finished_count] if finished_count else BitMap()
            working = self._chunks[name] - finished
            job_report = JobReport(working, finished, self._partial_bytes * bool(finished), is_final=not working)
            job_report.is_sending = name in self.direct_names
            self.workers[name].send_report(job_report, now)

    def order_flush(self, now, term=1, **fields):
        self.packetizer.apply_flush_order("job", FlushOrder(term, **fields), now)
        self.take_commands(now)

    def tick(self, now):
        self.machine.tick(now)
        self.take_commands(now)

    def list_members(self):
        return ["".join(sorted(round_.chunks_by_member)) for round_ in self.rounds]

    def finish_round(self, index, now):
        coverage = BitMap().union(*self.rounds[index].chunks_by_member.values())
        return self.machine.finish_round(self.rounds[index], Partial(coverage), now)


@pytest.fixture
def finished_site():
    site = Site()
    site.report_progress(NAMES, now=0.1)
    site.order_flush(0.1, is_draining=True)
    return site


def test_few_last_partials_are_delivered_directly_and_summed_as_predicted(monkeypatch):
    monkeypatch.setattr("livehist.submaster.rounds.MAX_URGENT_DIRECT_COUNT", len(NAMES))
    site = Site()
    site.report_progress(NAMES, now=0.1)
    site.order_flush(0.1, is_draining=True)
    assert (site.rounds, site.direct_names) == ([], set(NAMES))
    partials = [Partial(site.ledger.holders[name].claimed.copy()) for name in NAMES]
    assert site.machine.predict_batch("job", partials[1:]) is None
    assert site.machine.predict_batch("job", partials)[1] == partials
    commands = []
    for name, partial in zip(NAMES, partials, strict=True):
        assert site.machine.receive_partial("job", name, partial)
        commands += site.take_commands(0.2)
    [merge] = [item for item in (getattr(command, "merge", command) for command in commands) if isinstance(item, Merge)]
    assert set(merge.partials) == set(partials)


def test_slow_direct_flush_seals_what_has_arrived_soon_after_the_previous_batch(monkeypatch):
    monkeypatch.setattr("livehist.submaster.site_flush.MAX_STREAMED_COUNT", 2)
    site = Site()
    site.packetizer.get_flush("job").allows_rounds = False
    site.order_flush(0.0, sample=1)
    site.report_progress(NAMES, now=2.0)
    site.order_flush(2.0, sample=1, is_draining=True)
    assert site.machine.receive_partial("job", "a", Partial(site.ledger.holders["a"].claimed.copy()))
    for now, expected_count in ((2.5, 0), (3.0, 1)):
        site.report_progress(NAMES[1:], now)
        site.tick(now)
        assert len(site.batches) == expected_count


def test_outputs_of_a_worker_that_has_left_serve_as_the_next_sample():
    site = Site(chunks_per_worker=2)
    site.report_progress(NAMES, now=0.1)
    partial = create_partial({"bins": np.ones(100_000)}, 0)
    partial.coverage = site.ledger.holders["a"].claimed.copy()
    assert site.machine.receive_partial("job", "a", partial)
    site.take_commands(0.2)
    site.order_flush(0.3, sample=1)
    assert ([batch.coverage for batch in site.batches], site.direct_names) == ([partial.coverage], set())


def test_round_is_accepted_once(finished_site):
    assert (finished_site.list_members(), finished_site.direct_names) == ([NAMES], set())
    assert [finished_site.finish_round(0, now=0.2) for _ in range(2)] == [True, False]
    assert finished_site.ledger.received == finished_site.ledger.owned


def test_lost_contribution_aborts_the_round_and_the_others_start_another(finished_site):
    finished_site.report_progress("a", now=0.2, finished_count=0)
    assert finished_site.list_members() == [NAMES, "bcdef"]
    assert [finished_site.finish_round(index, now=0.3) for index in range(2)] == [False, True]


def test_round_goes_on_without_a_late_member_which_follows_in_another_batch(finished_site):
    site = finished_site
    for now in (0.4, 0.8, 1.2, 1.6):
        site.report_progress("abcde", now)
        site.tick(now)
    assert site.list_members() == [NAMES, "abcde"]
    assert not site.finish_round(0, 1.7) and site.finish_round(1, 1.7)
    site.take_commands(1.7)
    assert [len(batch.coverage) for batch in site.batches] == [5]
    site.report_progress("f", 2.0)
    assert site.direct_names == {"f"}
    assert site.machine.receive_partial("job", "f", Partial(site.ledger.holders["f"].claimed.copy()))
    site.take_commands(2.1)
    assert [len(batch.coverage) for batch in site.batches] == [5, 1]


def test_each_group_has_its_own_round_after_a_worker_was_late(finished_site, monkeypatch):
    monkeypatch.setattr("livehist.submaster.rounds.GROUP_SIZE", 3)
    monkeypatch.setattr("livehist.submaster.rounds.MAX_DIRECT_BYTES", 0)
    monkeypatch.setattr("livehist.submaster.rounds.MAX_URGENT_DIRECT_COUNT", 1)
    for now in (0.4, 0.8, 1.2, 1.6):
        finished_site.report_progress("abcde", now)
        finished_site.tick(now)
    assert finished_site.list_members() == [NAMES, "abc", "de"]


def test_revoked_chunk_rejects_the_whole_round(finished_site):
    finished_site.packetizer.remove_chunks("job", BitMap([0]))
    assert not finished_site.finish_round(0, now=0.2)
    assert not finished_site.ledger.received


@pytest.mark.parametrize(("failed_names", "expected_members"), [("a", ["bcdef"]), (NAMES, [])])
def test_unreachable_workers_deliver_directly_after_one_retry(finished_site, failed_names, expected_members):
    for index in range(2):
        finished_site.packetizer.abort_round(finished_site.rounds[index], set(failed_names), now=0.2)
        finished_site.take_commands(0.2)
    assert (finished_site.list_members()[2:], finished_site.direct_names) == (expected_members, set(failed_names))


def test_worker_with_a_contested_claim_is_collected_after_the_verdict():
    site = Site(chunks_per_worker=2)
    site.report_progress(NAMES, now=0.1, finished_count=2)
    job = site.packetizer.jobs["job"]
    job.contested |= (contested := site.ledger.holders["a"].claimed[:1])
    site.order_flush(0.1, is_draining=True)
    assert (site.list_members(), site.direct_names) == (["bcdef"], set())
    site.packetizer.confirm_claims(job, contested)
    site.take_commands(0.2)
    assert site.direct_names == {"a"}


def test_idle_site_keeps_large_partials_until_the_job_drains():
    site = Site()
    site.report_progress(NAMES, now=0.1)
    site.tick(0.5)
    assert (site.rounds, site.direct_names) == ([], set())


def test_straggler_delays_the_final_batch_but_neither_the_round_nor_an_epoch():
    site = Site()
    site.report_progress("abcde", now=0.1)
    site.order_flush(0.1, is_draining=True)
    assert site.finish_round(0, now=0.2)
    site.take_commands(0.2)
    assert (site.list_members(), site.batches) == (["abcde"], [])
    site.order_flush(0.5, epoch=1, is_draining=True)
    site.report_progress("f", now=0.6)
    assert (len(site.batches), site.list_members(), site.direct_names) == (1, ["abcde"], {"f"})


def test_last_workers_deliver_directly_into_the_batch_of_the_early_round():
    site = Site()
    site.report_progress("abcd", now=0.1)
    site.order_flush(0.1, is_draining=True)
    assert {name for tree in site.rounds[0].trees for name, source in list_edges(tree) if not source.sources} <= {
        *"abcd"
    }
    site.report_progress("e", now=0.2)
    assert site.direct_names == {"e"}
    site.report_progress("f", now=0.3)
    partials = [Partial(site.ledger.holders[name].claimed.copy()) for name in "ef"]
    round_sum = Partial(BitMap().union(*site.rounds[0].chunks_by_member.values()))
    assert site.machine.predict_batch("job", partials) is None
    assert site.machine.predict_batch("job", [round_sum, *partials])[0].coverage == site.ledger.owned
    assert (site.list_members(), site.direct_names) == (["abcd"], {"e", "f"})


@pytest.mark.parametrize(("is_draining", "expected_members"), [(True, ["abc"]), (False, [])])
def test_half_of_the_workers_start_a_round_after_waiting_for_a_transfers_time(
    monkeypatch, is_draining, expected_members
):
    monkeypatch.setattr("livehist.submaster.site_flush.MAX_LAST_WORKERS", 1)
    site = Site()
    site.order_flush(0.0, is_draining=is_draining)
    site.report_progress("abc", now=0.1)
    site.tick(0.3)
    assert not site.rounds
    site.tick(0.4)
    assert site.list_members() == expected_members


def test_epoch_gives_one_batch_however_often_its_order_is_repeated():
    site = Site(chunks_per_worker=3)
    site.report_progress(NAMES, now=0.1)
    site.order_flush(0.2, epoch=1)
    site.report_progress(NAMES, now=0.3, finished_count=2)
    assert site.finish_round(0, now=0.4)
    site.order_flush(0.5, epoch=1)
    assert (site.list_members(), [len(batch.coverage) for batch in site.batches]) == ([NAMES], [len(NAMES)])
    site.order_flush(0.6, term=2, epoch=1)
    assert site.list_members() == [NAMES, NAMES]


def test_batch_is_sealed_at_its_deadline_without_a_late_partial():
    site = Site(partial_bytes=1_000_000)
    site.report_progress("ab", now=0.1)
    site.order_flush(0.1, epoch=1)
    assert site.machine.receive_partial("job", "a", Partial(site.ledger.holders["a"].claimed.copy()))
    site.tick(0.5)
    assert not site.batches
    site.tick(4.0)
    assert [batch.coverage for batch in site.batches] == [site.ledger.received]


@pytest.mark.parametrize(("partial_bytes", "expected_count"), [(20_000_000, 1), (1_500_000, 2), (1000, 6)])
def test_sample_takes_few_megabytes_or_one_partial(partial_bytes, expected_count):
    site = Site(chunks_per_worker=2, partial_bytes=partial_bytes)
    site.report_progress(NAMES, now=0.1)
    site.order_flush(0.1, sample=1)
    assert (site.rounds, len(site.direct_names)) == ([], expected_count)


def test_few_megabytes_are_delivered_directly_without_an_order():
    site = Site(partial_bytes=500_000)
    site.report_progress(NAMES, now=0.1)
    assert (site.rounds, site.direct_names) == ([], set(NAMES))


def list_edges(tree):
    return [edge for source in tree.sources for edge in [(tree.name, source), *list_edges(source)]]


@pytest.mark.parametrize(("worker_count", "member_stride"), [(2, 1), (13, 1), (80, 1), (80, 17), (170, 1), (170, 3)])
def test_every_tree_sums_each_member_once_and_workers_have_few_peers(worker_count, member_stride):
    groups, names = PeerGroups(), [f"worker{index:03}" for index in range(worker_count)]
    for name in names:
        groups.add_worker(name)
    members = names[::member_stride]
    trees = build_trees([dict.fromkeys(group, "") for group in groups.list_groups()], dict.fromkeys(members, 10**7))
    for tree in trees:
        assert sorted(source.name for _, source in list_edges(tree) if not source.sources) == members
    connections = {(name, source.name) for tree in trees for name, source in list_edges(tree)}
    assert max(Counter(name for name, _ in connections).values()) <= 3 * math.sqrt(worker_count)


def test_round_with_few_members_or_busy_workers_needs_no_further_connection():
    groups, names = PeerGroups(), [f"worker{index:03}" for index in range(80)]
    for name in names:
        groups.add_worker(name)

    def list_connections(members, busy_workers=()):
        addresses = [dict.fromkeys(group, "") for group in groups.list_groups()]
        trees = build_trees(addresses, dict.fromkeys(members, 10**7), busy_workers)
        for tree in trees:
            assert sorted(source.name for _, source in list_edges(tree) if not source.sources) == sorted(members)
        return {(name, source.name) for tree in trees for name, source in list_edges(tree)}

    within_groups = {pair for group in groups.list_groups() for pair in itertools.product(group, group)}
    connections, busy_workers = list_connections(names) | within_groups, set(names[::7])
    assert list_connections(names[::13]) <= connections
    assert list_connections(set(names) - busy_workers, busy_workers) <= connections


@pytest.mark.parametrize(("sizes", "expected"), [([10**8] * 2, False), ([10**8] * 3, True), ([10**7] * 3, False)])
def test_few_or_small_partials_need_no_round(sizes, expected):
    assert is_worthwhile(sizes) == expected


@pytest.mark.parametrize(("member_count", "expected"), [(80, False), (5, True)])
def test_third_round_waits_unless_it_is_much_smaller(member_count, expected):
    running = [Round("", job_id, dict.fromkeys(map(str, range(80))), [], 10**7) for job_id in "ab"]
    assert may_start([10**7] * member_count, running) == expected


def test_exclusion_grows_with_consecutive_failures():
    groups = PeerGroups()
    groups.add_worker("a")
    for _ in range(2):
        groups.record_failure("a", now=0)
    assert (groups.is_excluded("a", now=5), groups.is_excluded("a", now=20)) == (True, False)
    groups.record_failure("a", now=20)
    assert groups.is_excluded("a", now=40)


@pytest.mark.parametrize(("accepted", "expected_total"), [(None, 11), (BitMap([0]), 10)], ids=["aborted", "accepted"])
def test_worker_keeps_its_contribution_apart_until_the_round_ends(accepted, expected_total):
    machine = OutputMachine(Uplink("a", build_member("a", incarnation="a")))
    for rank, value in enumerate([1, 10]):
        machine.add_partial("job", create_partial(value, rank))
    contribution = Contribution("round", BitMap([0]), 4, math.inf)
    machine.apply_job_directive("job", JobDirective(contribution=contribution, claimed=BitMap([0, 1])), True)
    [split] = machine.take_commands("site")
    assert split.merge.coverage == BitMap([0])
    machine.apply_job_directive("job", JobDirective(accepted=accepted, requested=BitMap([1])), False)
    machine.finish_merge(split.merge, merge_partials(split.merge.partials))
    [delivery] = machine.take_commands("site")
    assert isinstance(delivery, Deliver)
    assert merge_partials(delivery.merge.partials).outputs.to_user() == expected_total


@pytest.mark.parametrize("has_work", [True, False])
def test_worker_sums_its_last_huge_partials_only_in_their_delivery(monkeypatch, has_work):
    monkeypatch.setattr("livehist.worker.output_machine.MIN_STREAMED_SUM_BYTES", 1 << 20)
    machine = OutputMachine(Uplink("a", build_member("a", incarnation="a")))
    for rank in range(2):
        machine.add_partial("job", create_partial(np.ones(1 << 18), rank))
    machine.apply_job_directive("job", JobDirective(claimed=BitMap([0, 1])), has_work)
    assert len(machine.take_commands("site")) == has_work
    machine.apply_job_directive("job", JobDirective(requested=BitMap([0, 1])), has_work)
    assert [len(delivery.merge.partials) for delivery in machine.take_commands("site")] == ([] if has_work else [2])


def test_worker_discards_an_unclaimed_partial_that_is_only_partly_accepted():
    """Chunk 0 was accepted from the worker's previous incarnation, so chunk 1 must be assigned again."""
    machine = OutputMachine(Uplink("a", build_member("a", incarnation="a")))
    machine.add_partial("job", merge_partials([create_partial(1, 0), create_partial(10, 1)]))
    machine.add_partial("job", create_partial(100, 2))
    machine.apply_job_directive(
        "job", JobDirective(accepted=BitMap([0]), claimed=BitMap([1]), requested=BitMap([1])), False
    )
    assert machine.is_report_due
    assert machine.build_job_reports({})["job"].finished == BitMap([2])


def test_worker_offers_no_shards_of_a_list_that_one_peer_could_not_receive():
    partial = create_partial(list(range(10_000)), 0)
    shard_counts = [len(_encode_shards(partial, Contribution("", partial.coverage, 4, size))) for size in (1e4, 1e6)]
    assert shard_counts == [0, 4]


def test_workers_that_accept_no_connection_deliver_directly_and_make_epochs_rarer():
    site = Site()
    site.report_progress(NAMES, now=0.1)
    site.packetizer.slot_count = 600
    reachable_seconds = site.packetizer.estimate_flush_seconds("job")
    for worker in site.packetizer.children.values():
        worker.member = replace(worker.member, address=f"{worker.name}@")
    assert site.packetizer.estimate_flush_seconds("job") > 50 * reachable_seconds
    site.order_flush(0.1, is_draining=True)
    assert (site.rounds, site.direct_names) == ([], set(NAMES))


def test_leaving_worker_takes_no_part_in_a_round():
    site = Site()
    site.workers["a"].uplink.set_member(build_member("a", 0, roots=("a",)))
    site.report_progress(NAMES, now=0.1)
    site.order_flush(0.1, is_draining=True)
    assert (site.list_members(), site.direct_names) == (["bcdef"], {"a"})
    assert "a" not in site.rounds[0].workers
