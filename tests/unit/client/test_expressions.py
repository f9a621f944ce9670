import random

import awkward as ak
import numpy as np
import pytest

from livehist.client.draw import choose_binning
from livehist.client.expressions import compile_expression, select_values
from livehist.errors import InvalidRequestError

EVENTS = ak.Array(
    {
        "nMuon": np.array([2, 0, 1], dtype=np.uint32),
        "Muon_pt": ak.values_astype(ak.Array([[30, 10], [], [50]]), np.float32),
        "Muon_charge": [[1, -1], [], [-1]],
        "MET.pt": [5.0, 6.0, 7.0],
        "trigger": [True, True, False],
        "Muon_tightId": [[True, False], [], [False]],
        "Jet_pt": [[40.0], [20.0, 60.0], []],
        "score": np.array([0.1, 0.3, 0.5], np.float32),
        "position": np.arange(9).reshape(3, 3),
        "event": np.array([2**63 + 1, 2**53 + 1, 0], np.uint64),
        "nullable": [None, 1.5, 2.5],
        "label": ["a", "b", "c"],
    }
)


@pytest.mark.parametrize(
    ("expression", "cut", "expected"),
    [
        ("Muon_pt", "1", [30, 10, 50]),
        ("Muon_pt", "nMuon >= 2", [30, 10]),
        ("Muon_pt", "nMuon >= 2 && Muon_charge < 0", [10]),
        ("Muon_pt", "(Muon_pt > 20) & (Muon_pt < 40)", [30]),
        ("Muon_pt", "20 < Muon_pt < 40 or not trigger", [30, 50]),
        ("Muon_pt[1]", "true", [10]),
        ("Muon_pt / 4", "Muon_pt[1] > 5", [7.5, 2.5]),
        ("MET.pt", "Muon_pt[0] > 40", [7]),
        ("MET.pt", "nMuon == 0 || Muon_pt[0] > 40", [6, 7]),
        ("MET.pt", "Muon_pt > 5", [5, 5, 7]),
        ("MET.pt", "any(Muon_pt > 5)", [5, 7]),
        ("MET.pt", "!trigger && nMuon != 0", [7]),
        ("MET.pt", "~trigger", [7]),
        ("nMuon & ~1", "1", [2, 0, 0]),
        ("1 + !nMuon + !!nMuon * 10", "1", [11, 2, 11]),
        ("nMuon - 1", "1", [1, -1, 0]),
        ("trigger + trigger", "1", [2, 2, 0]),
        ("sum(Muon_pt)", "1", [40, 0, 50]),
        ("max(abs(Muon_pt * Muon_charge))", "1", [30, 50]),
        ("1", "trigger", [1, 1]),
        ("Muon_pt[7]", "1", []),
        ("MET.pt", "~((MET.pt > 5) & trigger)", [5, 7]),
        ("MET.pt", "~((MET.pt < 6) | (MET.pt > 6))", [6]),
        ("MET.pt", "~((MET.pt > 5) * trigger)", [5, 7]),
        ("MET.pt", "~max(Muon_tightId)", [7]),
        ("MET.pt", "~Muon_tightId[0]", [7]),
        ("MET.pt", "!(Muon_pt[0] > 40)", [5]),
        ("MET.pt", "!(Muon_pt[0] > 40 && true)", [5, 6]),
        ("Muon_pt[0] > 40", "1", [0, 1]),
        ("MET.pt", "Muon_tightId[0] == 0", [7]),
        ("Muon_tightId[0]", "1", [1, 0]),
        ("MET.pt", "(Muon_pt[0] > 20) | (Jet_pt[0] > 10)", [5, 6, 7]),
        ("MET.pt", "(Muon_pt[0] > 20) + (Jet_pt[0] > 10) == 1", [6, 7]),
        ("MET.pt", "Muon_tightId[0] + trigger == 1", []),
        ("Muon_tightId[0] + Muon_tightId[0]", "1", [2, 0]),
        ("MET.pt", "(Muon_charge[0] & 1) | trigger", [5, 6, 7]),
        ("MET.pt", "(nullable > 2) | trigger", [5, 6, 7]),
        ("Jet_pt", "Jet_pt - Muon_pt[0] > 0 || Jet_pt > 50", [40, 60]),
        ("sum(Jet_pt > Muon_pt[0])", "1", [1, 0]),
        ("sum(Jet_pt * Muon_pt[0])", "1", [1200, 0]),
        ("MET.pt", "score > 0.3", [6, 7]),
        ("position * MET.pt", "position < MET.pt", [0, 5, 10, 18, 24, 30, 42]),
        ("position[2] + sum(position)", "1", [5, 17, 29]),
        ("position[3]", "1", []),
        ("event", "event > 0", [2**63 + 1, 2**53 + 1]),
        ("event % 2 + (event & 1) + (event >> 63) + event % 0", "1", [3, 2, 0]),
        ("MET.pt", "event == 9223372036854775809 || event & ~1 == 9007199254740992", [5, 6]),
        ("MET.pt", "(trigger & nMuon) == 0", [5, 6, 7]),
    ],
)
def test_expression_selects_expected_values(expression, cut, expected):
    values, weights = select_values(EVENTS, expression, cut, "1")
    assert values.tolist() == expected
    assert weights.tolist() == [1] * len(expected)


@pytest.mark.parametrize(
    ("cut", "message"),
    [
        ("~nMuon", "negate with !"),
        ("trigger | ~(trigger + trigger)", "negate with !"),
        ("event * event > 0", "exceeds 64 bits"),
        ("nMuon << 70", "exceeds 64 bits"),
        ("label", "non-numeric"),
    ],
)
def test_cut_without_a_meaningful_value_is_refused(cut, message):
    with pytest.raises(ValueError, match=message):
        select_values(EVENTS, "1", cut, "1")


def create_condition(generator, depth):
    """Return a random condition as text, and as a function of one event's dict, which is None for an absent object."""
    if not depth:
        name, index = generator.choice(["Muon_pt", "Jet_pt"]), generator.randrange(2)
        return generator.choice(
            [
                (f"({name}[{index}] > 25)", lambda event: event[name][index] > 25 if event[name][index:] else None),
                (f"any({name} > 45)", lambda event: any(value > 45 for value in event[name])),
                (f"Muon_tightId[{index}]", lambda event: next(iter(event["Muon_tightId"][index:]), None)),
                ("trigger", lambda event: event["trigger"]),
            ]
        )
    (left_text, left), (right_text, right) = (create_condition(generator, generator.randrange(depth)) for _ in range(2))
    template, combine = generator.choice(
        [
            *((f"({{}} {symbol} {{}})", lambda *values: all(values)) for symbol in ("&", "&&", "and")),
            *((f"({{}} {symbol} {{}})", lambda *values: any(values)) for symbol in ("|", "||", "or")),
            *(
                (f"({symbol}{{}})", lambda value, _: None if value is None else not value)
                for symbol in ("~", "!", "not ")
            ),
            ("({} * {})", lambda *values: None if None in values else all(values)),
            ("(({} != 0) + ({} != 0) == 1)", lambda first, second: bool(first) != bool(second)),
        ]
    )
    return template.format(left_text, right_text), lambda event: combine(left(event), right(event))


def test_random_conditions_equal_a_loop_over_events():
    generator = random.Random(0)
    for _ in range(200):
        text, evaluate = create_condition(generator, 5)
        expected = [event["MET.pt"] for event in EVENTS.tolist() if evaluate(event)]
        assert select_values(EVENTS, "MET.pt", text, "1")[0].tolist() == expected, text


def test_event_weight_applies_to_each_object():
    assert select_values(EVENTS, "Muon_pt", "Muon_charge < 0", "2 * MET.pt")[1].tolist() == [10, 14]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("nMuon > 1 & nJet > 2", "&& and"),
        ("trigger & nMuon > 1", "&& and"),
        ("nMuon > 1 & trigger", "&& and"),
        ("nMuon > 1 | nJet", "&& and"),
        ("count(Muon_pt > 30)", "use sum"),
        ("Muon_pt ^ 2", "not supported"),
        ("print(1)", "not a valid call"),
        ("sqrt(1, Muon_pt)", "not a valid call"),
        ("nMuon = 2", "invalid syntax"),
        ("nMuon !trigger", "invalid syntax"),
        ("trigger # first\n&& nMuon", "not supported"),
        pytest.param("-" * 3000 + "1", "invalid expression", id="deep nesting"),
        pytest.param("1+" * 3000, "limited to", id="too long"),
    ],
)
def test_invalid_expression_is_refused_before_submission(text, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_expression(text)


@pytest.mark.parametrize(
    ("limits", "expected"),
    [([0, 5], (6, -0.5, 5.5)), ([0, 249], (84, -0.5, 251.5)), ([3.2, 187.0], (100, 0, 190)), ([], (100, 0, 0.1))],
)
def test_automatic_binning(limits, expected):
    assert choose_binning(limits, None) == expected
