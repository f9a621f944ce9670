"""A template that forks executors before it has warmed up."""

import asyncio

import awkward as ak
import numba
import pytest

from livehist.worker.executors import launcher
from tests.unit.pool_fixtures import start_node


def has_compiler(_events):
    return int(numba.core.entrypoints._already_initialized)


def sum_vectors(events):
    import vector

    @numba.njit
    def sum_magnitudes(vectors):
        return sum([item.rho for item in vectors])

    return sum_magnitudes(vector.zip({"x": 3.0 * events.x, "y": ak.values_astype(4 * events.x, float)}))


def test_executors_work_before_and_after_the_warm_up(tmp_path, monkeypatch):
    with start_node(tmp_path, defers_warm_up=True):  # It fills numba's cache.
        pass
    monkeypatch.setattr(launcher, "WARM_UP_DELAY_SECONDS", 1e6)
    monkeypatch.setattr(launcher, "MAX_WARM_UP_DELAY_SECONDS", 1e6)
    (directory := tmp_path / "second").mkdir()
    with start_node(directory, defers_warm_up=True) as node:
        assert node.compute_outputs(has_compiler, job_id="cold") == 0
        assert node.compute_outputs(sum_vectors, job_id="compiled") == pytest.approx(5 * sum(range(40)))
        node.runner.run(node.pool._launcher.templates.warm_up())
        assert node.compute_outputs(has_compiler, job_id="warm") == 4


def test_idle_node_warms_up_and_forks_spares(tmp_path, monkeypatch):
    async def wait_for_spare():
        while not node.pool._launcher._spares:
            await asyncio.sleep(0.02)

    monkeypatch.setattr(launcher, "WARM_UP_DELAY_SECONDS", 0.05)
    with start_node(tmp_path, defers_warm_up=True) as node:
        node.runner.run(wait_for_spare())
        assert node.compute_outputs(has_compiler) == 4
