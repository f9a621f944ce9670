"""A query runs only on the workers of its numeric profile, wherever its files are."""

import pytest

from livehist.model.queries import Status
from tests.simulation import cluster
from tests.simulation.checker import Checker
from tests.simulation.scripted import run_script

UPGRADED_PROFILE = cluster.WORKER_PROFILE | {"numpy": "3"}


@pytest.mark.parametrize("names", [["s0w0"], ["s0w0", "s0w1"], ["s0w0", "s0w1", "s1w1"]], ids=len)
def test_query_completes_without_the_workers_that_are_upgraded(monkeypatch, names):
    """Only the site of the first two has the files."""

    async def upgrade_workers(script):
        await script.wait_for_coverage()
        monkeypatch.setattr(cluster, "WORKER_PROFILE", UPGRADED_PROFILE)
        for host in map(script.world.hosts.get, names):
            host.process.kill()
            script.world.disturb_hosts([host])
            script.cluster.start_host(host)
            upgraded_hosts.add(host)
        assert await script.wait_for_status(40) is Status.COMPLETE

    def check_start(checker, host, job, chunk):
        assert host not in upgraded_hosts
        check_chunk_start(checker, host, job, chunk)

    upgraded_hosts, check_chunk_start = set(), Checker.check_chunk_start
    monkeypatch.setattr(Checker, "check_chunk_start", check_start)
    run_script(monkeypatch, upgrade_workers, replicas=(("s0-root",),))


@pytest.mark.parametrize(
    ("changes", "expected"), [({"libc": "other"}, Status.COMPLETE), ({"numpy": "3"}, Status.INCOMPLETE)]
)
def test_query_without_outputs_adopts_only_the_platform_of_later_workers(monkeypatch, changes, expected):
    async def replace_workers(script):
        for host in (workers := script.world.list_hosts("worker")):
            host.process.kill()
        script.world.disturb_hosts(workers, 20)
        await script.wait_until(lambda: script.history.commits, 5)
        monkeypatch.setattr(cluster, "WORKER_PROFILE", cluster.WORKER_PROFILE | changes)
        for host in workers:
            script.cluster.start_host(host)
        assert await script.wait_for_status(40) is expected

    run_script(monkeypatch, replace_workers, options={"unavailable_timeout": 5})
