"""Faults at every step of a reduce-scatter round."""

from collections import Counter

from tests.simulation.probes import ROUND_PROBES
from tests.simulation.runner import run_seed
from tests.simulation.scenario import ROUND_SEEDS, ROUND_STEPS, Scenario

MAX_SEED_COUNT = 1500


def run_until_reached(cause, labels, scenarios, counts, replay_options=""):
    """To save time, only seeds with a high rate of `cause` run."""
    while missing_labels := set(labels).difference(counts):
        scenario = next(scenarios, None)
        assert scenario, f"no seed reached {missing_labels}"
        if cause is None or (scenario.step_rates | scenario.fault_rates).get(cause, 0) > 0.1:
            outcome = run_seed(scenario.seed)
            command = f"python -m tests.simulation --replay {scenario.seed} {replay_options}"
            assert outcome.error is None, f"{command}\n{outcome.error}"
            counts += outcome.counts


def test_rounds_survive_an_isolation_after_an_abort(monkeypatch):
    """Aborts are too rare for a random choice of the action."""
    monkeypatch.setattr("tests.simulation.faults.STEP_ACTIONS", ("isolation",))
    scenarios = map(Scenario, ROUND_SEEDS[:MAX_SEED_COUNT])
    labels = ["fault: isolation after round aborted"]
    for _ in range(3):
        run_until_reached("round aborted", labels, scenarios, Counter(), "--step-action isolation")


def test_rounds_survive_a_crash_a_duplicate_and_a_lost_peer_at_every_step():
    labels_by_cause = {
        **{step: [f"fault: {action} after {step}" for action in ("crash", "isolation")] for step in ROUND_STEPS},
        "round aborted": ["fault: crash after round aborted"],
        **{
            fault: [f"fault: {fault} of {message}" for message in ("GetShard", "SumShard")]
            for fault in ("request loss", "request duplication", "response loss")
        },
        None: ROUND_PROBES,
    }
    counts, scenarios = Counter(), map(Scenario, ROUND_SEEDS[:MAX_SEED_COUNT])
    for cause, labels in labels_by_cause.items():
        run_until_reached(cause, labels, scenarios, counts)


def test_outputs_that_do_not_split_evenly_are_delivered_directly(monkeypatch):
    monkeypatch.setattr("livehist.worker.output_server._encode_shards", lambda partial, contribution: [])
    outcomes = list(map(run_seed, ROUND_SEEDS[:8]))
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    counts = sum((outcome.counts for outcome in outcomes), Counter())
    assert counts["rounds disabled for a job"] > counts["round accepted"] == 0
