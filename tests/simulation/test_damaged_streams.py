"""Seeds in which the outputs have segments, and each delivery is preceded by damaged copies of itself."""

import math
import random

import numpy as np

from livehist.model.codec import decode
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPartial
from tests.simulation import analysis, checker
from tests.simulation.network import Call
from tests.simulation.runner import run_seed

SEED_COUNT = 25
ARRAY_LENGTH = 1000


def compute_array(chunks):
    array = np.zeros(ARRAY_LENGTH)
    for index in range(4):
        array[index * 300] = math.fsum(analysis.compute_weight(chunk) for chunk in chunks if chunk.rank % 4 == index)
    return array


def list_damaged_payloads(payload):
    """Return `payload` truncated, with a repeated tail, and with a changed bit."""
    index = random.Random(payload).randrange(len(payload))
    head, tail = payload[:index], payload[index:]
    return [head, payload + tail, head + bytes([tail[0] ^ 1]) + tail[1:]]


def test_damaged_and_duplicated_streams_leave_totals_exact(monkeypatch):
    accept_request, check_outputs, damaged_roles = Call._accept_request, checker._check_outputs, set()

    def analyze_with_array(query, chunk):
        outputs = analysis.analyze_chunk(query, chunk)
        return outputs | {"array": compute_array([chunk] if "weight" in outputs else [])}

    def check_with_array(query, coverage, outputs, subject):
        if coverage:
            expected = compute_array([query.plan.chunks[index] for index in coverage])
            assert np.array_equal(outputs.pop("array"), expected), subject
        check_outputs(query, coverage, outputs, subject)

    def accept_after_damaged_copies(call):
        if isinstance(decode(call._message_data, Message), DeliverPartial):
            damaged_roles.add(call._target.role)
            for payload in list_damaged_payloads(call._payload):
                Call(call._network, call._target, call._message_data, payload)._start_handler()
        accept_request(call)

    monkeypatch.setattr("livehist.outputs.encoding.partial_codec.MIN_SEGMENTED_LENGTH", ARRAY_LENGTH)
    monkeypatch.setattr("tests.simulation.executors.analyze_chunk", analyze_with_array)
    monkeypatch.setattr("tests.simulation.kernel.ProtocolError", ())  # Here it is expected, and ends no run.
    monkeypatch.setattr(checker, "_check_outputs", check_with_array)
    monkeypatch.setattr(Call, "_accept_request", accept_after_damaged_copies)
    outcomes = [run_seed(seed) for seed in range(SEED_COUNT)]
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert damaged_roles == {"master", "submaster"}
    for label in ("fault: request loss", "fault: request duplication", "view sent during its commit"):
        assert any(outcome.counts[label] for outcome in outcomes), label
