"""An unexpected exception at any stage fails one query, keeps its saved outputs, and ends no process or term."""

import asyncio
import sys
from dataclasses import replace

import pytest
from msgspec import structs

from livehist.master.machine import MasterMachine
from livehist.master.queries.stored_query import StoredQuery
from livehist.outputs.partial import Partial
from livehist.scheduling.placement import Placement
from livehist.scheduling.slots import SlotScheduler
from livehist.submaster.locality import Locality
from livehist.submaster.site_job import SiteJob
from tests.simulation.checker import Checker
from tests.simulation.executors import SimulatedExecutors
from tests.simulation.runner import run_seed
from tests.simulation.scenario import Scenario
from tests.simulation.test_directed_scenarios import build_scenario_without_faults

MAX_SEED_COUNT = 60
SKIPPED_CALL_COUNT = 2
ROLE_BY_INITIAL = {"m": "master", "s": "submaster", "c": "client"}
STAGES = [
    ("master", Placement, "update_plan"),
    ("master", MasterMachine, "_send_grant"),
    ("master", MasterMachine, "_apply_events"),
    ("master", Partial, "decode"),
    ("master", Partial, "merge"),
    ("master", StoredQuery, "commit_draft"),
    ("submaster", SiteJob, "add_grant"),
    ("submaster", Placement, "update_plan"),
    ("submaster", Locality, "build_assignment"),
    ("submaster", Partial, "decode"),
    ("submaster", Partial, "merge"),
    ("submaster", Partial, "encode"),
    ("worker", SlotScheduler, "add_packet"),
    ("worker", SimulatedExecutors, "execute_run"),
    ("worker", Partial, "merge"),
    ("worker", Partial, "encode"),
]


def get_role():
    name = getattr(asyncio._get_running_loop(), "name", "client")
    return "worker" if "w" in name else ROLE_BY_INITIAL[name[0]]


@pytest.mark.parametrize(("role", "owner", "name"), STAGES, ids=lambda value: getattr(value, "__name__", value))
def test_exception_fails_one_query(monkeypatch, role, owner, name):
    """The checker compares every view, that of the failed query included, with the outputs of its coverage."""
    function, build_query, check_status = getattr(owner, name), Scenario._build_query, Checker._check_status
    calls, errors = [], []

    def raise_once(*arguments, **options):
        is_selected = get_role() == role and sys._getframe(1).f_globals["__name__"].startswith("livehist.")
        calls.extend([name] * is_selected)
        if is_selected and len(calls) == SKIPPED_CALL_COUNT + 1:
            if name == "merge":
                arguments[0].merge_contents(arguments[1])  # Leaves it half merged.
            raise ZeroDivisionError("injected")
        return function(*arguments, **options)

    def build_valid_query(*arguments):
        query = build_query(*arguments)
        options = structs.replace(query.options, merge_tree=False)
        return replace(query, options=options, defects={}, unstartable_workers=[], actions=[])

    def accept_injected_failure(checker, history, previous_status, state, subject):
        if "injected" in (state.info.error or ""):
            errors.append(state.info.error)
        else:
            check_status(checker, history, previous_status, state, subject)

    monkeypatch.setattr("tests.simulation.runner.Scenario", build_scenario_without_faults)
    monkeypatch.setattr("tests.simulation.kernel.LivehistError", Exception)  # Its threads pass on only this class.
    monkeypatch.setattr("tests.simulation.runner.raise_job_error", lambda *_, exc_info: None)
    monkeypatch.setattr(Scenario, "_build_query", build_valid_query)
    monkeypatch.setattr(Checker, "_check_status", accept_injected_failure)
    monkeypatch.setattr(owner, name, raise_once)
    for seed in (seed for seed in range(MAX_SEED_COUNT) if len(Scenario(seed).queries) > 1):
        calls.clear()
        outcome = run_seed(seed)
        assert outcome.error is None, f"seed {seed}\n{outcome.error}"
        assert not outcome.counts["new leader term"]
        if errors:
            break
    [error] = errors
    assert "Traceback" in error and "ZeroDivisionError" in error
