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
    ],
)
def test_expression_selects_expected_values(expression, cut, expected):
    values, weights = select_values(EVENTS, expression, cut, "1")
    assert values.tolist() == expected
    assert weights.tolist() == [1] * len(expected)


def test_event_weight_applies_to_each_object():
    assert select_values(EVENTS, "Muon_pt", "Muon_charge < 0", "2 * MET.pt")[1].tolist() == [10, 14]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("nMuon > 1 & nJet > 2", "&& and"),
        ("Muon_pt ^ 2", "not supported"),
        ("print(1)", "not a valid call"),
        ("sqrt(1, Muon_pt)", "not a valid call"),
        ("nMuon = 2", "invalid syntax"),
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
