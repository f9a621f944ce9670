"""Cached and lazily parsed corrections against unpatched correctionlib."""

import gzip
import json
import math
import pickle

import pytest
from correctionlib import CorrectionSet

from livehist.executor.correction_cache import MIN_LAZY_JSON_LENGTH, install_correction_cache
from tests.unit.execution_fixtures import create_project  # noqa: F401

VARIABLES = {"inputs": [{"name": "pt", "type": "real"}], "output": {"name": "weight", "type": "real"}}


def build_correction(name, content):
    return {"name": name, "version": 1, "data": content, **VARIABLES}


def build_formula(expression):
    return {"nodetype": "formula", "parser": "TFormula", "variables": ["pt"], "expression": expression}


def build_compound(*stack):
    return {"name": "total", "inputs_update": ["pt"], "input_op": "*", "output_op": "*", "stack": stack, **VARIABLES}


def build_text(length=MIN_LAZY_JSON_LENGTH, **fields):
    contents = {"é": 0.1 + 0.2, "scale": build_formula("log(x)/3"), "Offset": 1 / 3}
    corrections = [build_correction(*item) for item in contents.items()]
    document = {"schema_version": 2, "corrections": corrections, "compound_corrections": [build_compound("é", "scale")]}
    return json.dumps(document | fields).ljust(length)


OPERATIONS = [
    lambda corrections: (type(corrections), corrections.schema_version, len(corrections), list(corrections)),
    lambda corrections: [(item.name, item.evaluate(30.0)) for item in corrections.values()],
    lambda corrections: [(item.name, item.evaluate(30.0)) for item in corrections.compound.values()],
    lambda corrections: pickle.loads(pickle.dumps(corrections["scale"])).evaluate([2.0, 3.0]).tolist(),
    lambda corrections: corrections["missing"],
    lambda corrections: corrections.compound["missing"],
    lambda corrections: corrections[[]],
    pickle.dumps,
]


def describe_operation(operation, text):
    try:
        return operation(CorrectionSet.from_string(text))
    except Exception as error:
        return type(error), str(error).partition("\n")[0]


@pytest.mark.parametrize("length", [0, MIN_LAZY_JSON_LENGTH])
@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"schema_version": 3},
        {"corrections": None},
        {"compound_corrections": None},
        {"compound_corrections": [build_compound("missing")]},
        {"compound_corrections": [], "corrections": [build_correction("scale", math.inf)]},
        {"compound_corrections": [], "corrections": [build_correction("scale", value) for value in (1.0, 2.0)]},
    ],
)
def test_set_equals_correctionlib(fields, length):
    text = build_text(length, **fields)
    expected = [describe_operation(operation, text) for operation in OPERATIONS]
    with install_correction_cache():
        assert [describe_operation(operation, text) for operation in OPERATIONS] == expected


def test_invalid_correction_of_a_large_set_fails_at_its_first_use():
    items = [build_correction("valid", 2.0), build_correction("invalid", {"nodetype": "unknown"})]
    with install_correction_cache():
        corrections = CorrectionSet.from_string(build_text(corrections=items, compound_corrections=[]))
    assert corrections["valid"].evaluate(1.0) == 2
    with pytest.raises(RuntimeError, match="Unrecognized"):
        corrections["invalid"]


def test_edited_file_is_read_again(tmp_path):
    path = tmp_path / "scale.json.gz"
    with install_correction_cache():
        for value in (1.0, 2.0):
            text = build_text(corrections=[build_correction("scale", value)], compound_corrections=[])
            path.write_bytes(gzip.compress(text.encode()))
            assert CorrectionSet.from_file(str(path))["scale"].evaluate(1.0) == value


def test_chunks_share_one_parsed_set(project):
    project.write_file("scale.json", build_text())
    analysis = project.load_module("""
        import correctionlib
        def process(events):
            corrections = correctionlib.CorrectionSet.from_file("scale.json")
            parsed_count = len(corrections._base._set_by_name)
            return {"parsed_counts": [parsed_count], "sum": corrections["Offset"].evaluate(1.0)}
    """)
    assert project.compute_outputs(analysis, files=["scale.json"]) == {"parsed_counts": [0, 1, 1], "sum": 1}
