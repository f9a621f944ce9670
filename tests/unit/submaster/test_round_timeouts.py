"""Reduce-scatter rounds of outputs whose dict entries cost more time than their bytes."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import Mock

import hist
import pytest
from pyroaring import BitMap

from livehist.control.uplink import Uplink
from livehist.errors import NotFoundError
from livehist.model.job_directives import Contribution, JobDirective
from livehist.model.job_reports import JobReport
from livehist.model.node_messages import GetShard
from livehist.outputs.partial import merge_partials
from livehist.submaster.rounds import is_worthwhile
from livehist.tasks import TaskSet
from livehist.worker import output_server
from livehist.worker.output_machine import OutputMachine, Split
from tests.unit.output_samples import build_encoded, create_partial, transmit_partial
from tests.unit.scheduling_fakes import build_member
from tests.unit.storage_fakes import run_with_virtual_clock
from tests.unit.submaster import test_rounds

# A third of a dict with a million lists.
PARTIAL_BYTES = 22_000_000
ENTRY_COUNT = 333_000
SPLIT_SECONDS = 15


@pytest.fixture
def finish_workers(monkeypatch):
    def finish_workers(names, entry_count):
        monkeypatch.setattr(test_rounds, "NAMES", names)
        site = test_rounds.Site()
        for index, name in enumerate(names):
            report = JobReport(BitMap(), BitMap([index]), PARTIAL_BYTES, is_final=True, entry_count=entry_count)
            site.workers[name].send_report(report, 0.1)
        site.order_flush(0.1, is_draining=True)
        return site

    return finish_workers


async def request_shard(monkeypatch, timeout, split_seconds):
    async def merge_slowly(*_):
        await asyncio.sleep(split_seconds)
        return SimpleNamespace(byte_count=0)

    monkeypatch.setattr(output_server, "perform_merge", merge_slowly)
    monkeypatch.setattr(output_server, "_encode_shards", lambda *_: [build_encoded([b"shard"])])
    frozen = SimpleNamespace(contribution=Contribution("round", BitMap(), 1, math.inf), shards=None)
    machine = Mock(get_shards=lambda *_: frozen.shards)
    server = output_server.OutputServer(machine, "worker", None, TaskSet(), Mock())
    server.execute_command(Split(Mock(), frozen))
    return (await server.handle_request(GetShard("job", "round", 0, timeout))).payload


@run_with_virtual_clock
async def test_round_waits_for_the_split_of_many_entries(monkeypatch, finish_workers):
    [round_] = finish_workers("abcdefgh", ENTRY_COUNT).rounds
    assert await request_shard(monkeypatch, round_.fetch_timeout, SPLIT_SECONDS) == [b"shard"]


@pytest.mark.parametrize(("entry_count", "split_seconds"), [(100, 6), (ENTRY_COUNT, 10 * SPLIT_SECONDS)])
@run_with_virtual_clock
async def test_round_does_not_wait_for_a_slow_worker(monkeypatch, finish_workers, entry_count, split_seconds):
    [round_] = finish_workers("abcdefgh", entry_count).rounds
    with pytest.raises(NotFoundError):
        await request_shard(monkeypatch, round_.fetch_timeout, split_seconds)


def test_entries_do_not_raise_the_size_limit_of_a_shard(finish_workers):
    rounds = [finish_workers("abcdefgh", entry_count).rounds[0] for entry_count in (0, ENTRY_COUNT)]
    assert rounds[0].build_contribution("a") == rounds[1].build_contribution("a")


def test_few_workers_deliver_many_entries_directly(finish_workers):
    site = finish_workers("abc", ENTRY_COUNT)
    assert (site.rounds, site.direct_names) == ([], set("abc"))


def test_thousands_of_large_histograms_still_use_a_round():
    assert is_worthwhile([PARTIAL_BYTES] * 3, entry_count=5000)


def test_worker_reports_its_entries_in_every_state():
    machine = OutputMachine(Uplink("a", build_member("a", incarnation="a")))

    def get_entry_count():
        return machine.build_job_reports({})["job"].entry_count

    for rank in range(2):
        machine.add_partial("job", create_partial({"lists": {key: [key] for key in range(rank, rank + 100)}}, rank))
    assert get_entry_count() == 202
    machine.apply_job_directive("job", JobDirective(claimed=BitMap([0, 1])), True)
    assert get_entry_count() == 202
    [merge] = machine.take_commands("site")
    assert get_entry_count() == 202
    machine.finish_merge(merge, merge_partials(merge.partials))
    assert get_entry_count() == 102
    contribution = Contribution("round", BitMap([0, 1]), 4, math.inf)
    machine.apply_job_directive("job", JobDirective(contribution=contribution), True)
    assert get_entry_count() == 102


def test_table_of_histograms_counts_as_few_entries_and_one_of_numbers_as_none():
    histograms = {f"histogram{index}": hist.Hist.new.Reg(5, 0, 1).Double() for index in range(1000)}
    assert transmit_partial(create_partial(histograms)).outputs.entry_count == 1000 // 16
    assert transmit_partial(create_partial(dict.fromkeys(range(100_000), 1))).outputs.entry_count == 0
