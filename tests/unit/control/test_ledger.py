import random

import pytest
from pyroaring import BitMap

from livehist.control.ledger import Ledger
from livehist.model.job_reports import JobReport
from tests.simulation.invariants import list_ledger_errors


@pytest.fixture
def ledger():
    ledger = Ledger()
    ledger.add_chunks(BitMap(range(6)))
    yield ledger
    assert list_ledger_errors(ledger) == []


def send_job_report(ledger, name, working=(), finished=(), acknowledged_sequence=100):
    ledger.reconcile(name, JobReport(BitMap(working), BitMap(finished)), acknowledged_sequence)


def list_revoked(ledger, name):
    return list(ledger.compute_revoked(ledger.holders[name]))


def test_lost_assignment_is_requeued_only_once_a_later_directive_is_acknowledged(ledger):
    ledger.assign_chunks("a", BitMap([0, 1]), directive_sequence=5)
    send_job_report(ledger, "a", acknowledged_sequence=4)
    assert list(ledger.pending) == [2, 3, 4, 5]
    send_job_report(ledger, "a", acknowledged_sequence=6)
    assert ledger.pending == ledger.owned
    assert ledger.holders == {}


def test_first_claim_wins_and_the_duplicate_is_revoked(ledger):
    for name in "ab":
        ledger.assign_chunks(name, BitMap([0]), directive_sequence=1)
    send_job_report(ledger, "b", finished=[0])
    assert "a" in ledger.take_holders_to_notify()
    send_job_report(ledger, "a", finished=[0])
    assert (list_revoked(ledger, "a"), list_revoked(ledger, "b")) == ([0], [])
    assert not ledger.accept_delivery("a", BitMap([0]))
    assert ledger.accept_delivery("b", BitMap([0]))


@pytest.mark.parametrize("coverage", [[0, 1], [1, 2], [2, 6], []], ids=["repeated", "overlapping", "unowned", "empty"])
def test_invalid_delivery_is_rejected_whole(ledger, coverage):
    assert ledger.accept_delivery("a", BitMap([0, 1]))
    assert not ledger.accept_delivery("a", BitMap(coverage))
    assert list(ledger.received) == [0, 1]


def test_removed_holder_releases_only_what_no_other_has(ledger):
    send_job_report(ledger, "a", working=[0, 1], finished=[2, 3])
    send_job_report(ledger, "b", working=[1])
    assert ledger.accept_delivery("a", BitMap([3]))
    ledger.remove_holder("a")
    assert list(ledger.pending) == [0, 2, 4, 5]
    assert ledger.accept_delivery("a", BitMap([2]))


def test_saved_chunks_are_revoked_and_never_requeued(ledger):
    send_job_report(ledger, "a", working=[0], finished=[1])
    ledger.remove_chunks(BitMap([0, 1]))
    assert list_revoked(ledger, "a") == [0, 1]
    send_job_report(ledger, "a")
    assert list(ledger.pending) == [2, 3, 4, 5]


def test_yielded_claim_passes_to_another_holder(ledger):
    send_job_report(ledger, "a", finished=[0, 1])
    assert list(ledger.yield_claims("a")) == [0, 1]
    send_job_report(ledger, "a", finished=[0, 1])
    send_job_report(ledger, "b", finished=[0, 1])
    assert list(ledger.holders["b"].claimed) == list_revoked(ledger, "a") == [0, 1]


def test_random_operations_never_accept_a_chunk_twice():
    generator = random.Random(1)
    for _ in range(200):
        ledger, accepted = Ledger(), []
        ledger.add_chunks(BitMap(range(12)))
        for sequence in range(60):
            name, chunks = generator.choice("abc"), BitMap(generator.sample(range(14), generator.randint(1, 3)))
            match generator.randrange(6):
                case 0:
                    ledger.assign_chunks(name, chunks, sequence)
                case 1 | 2:
                    send_job_report(ledger, name, chunks[:1], chunks[1:], generator.randint(0, sequence))
                case 3 if ledger.accept_delivery(name, chunks):
                    accepted += chunks
                case 4:
                    ledger.remove_chunks(chunks & ledger.received)
                case 5:
                    ledger.remove_holder(name)
            assert list_ledger_errors(ledger) == []
        assert len(accepted) == len(set(accepted))
