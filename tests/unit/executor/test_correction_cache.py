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


@pytest.mark.parametrize("source", ["scale.json", "scale.json.gz", "script"])
def test_later_queries_read_only_the_text_of_corrections_that_they_add(project, source):
    def evaluate_correction(name, value):
        text = build_text(3 << 20).replace(str(1 / 3), str(value)).replace("Offset", f"Offset of {source}")
        project.write_file("scale.json", text)
        (project.directory / "scale.json.gz").write_bytes(gzip.compress(text.encode(), mtime=0))
        analysis = project.load_cell(f"""
            from correctionlib import CorrectionSet
            pickled = CorrectionSet.from_file("scale.json") if {source == "script"} else None
            def process(events):
                corrections = pickled or CorrectionSet.from_file({source!r})
                weight = (corrections.compound if {name == "total"} else corrections)[{name!r}].evaluate(30.0)
                return {{(weight, len(corrections), "_json" in vars(corrections._source))}}
        """)
        return project.compute_outputs(analysis, files=["scale.json", "scale.json.gz"])

    name, total = f"Offset of {source}", CorrectionSet.from_string(build_text()).compound["total"].evaluate(30.0)
    assert evaluate_correction(name, 0.5) == {(0.5, 3, True)}
    assert evaluate_correction(name, 0.5) == {(0.5, 3, False)}
    assert evaluate_correction("total", 0.5) == {(total, 3, True)}
    assert evaluate_correction("total", 0.5) == {(total, 3, False)}
    assert evaluate_correction(name, 0.7) == {(0.7, 3, True)}


def test_set_from_a_file_outlasts_its_replacement_and_can_be_pickled(tmp_path):
    (path := tmp_path / "scale.json").write_text(text := build_text() + "\n", newline="\r\n")
    with install_correction_cache():
        corrections = CorrectionSet.from_file(str(path))
        path.write_text(text.replace(str(1 / 3), "2.0"))
        assert corrections["Offset"].evaluate(1.0) == 1 / 3 and not hasattr(corrections, "absent")
        content = pickle.dumps(corrections)
    assert content == pickle.dumps(CorrectionSet.from_string(text))


def test_threads_and_children_of_an_analysis_load_corrections(project):
    project.write_file("scale.json", build_text().replace(str(1 / 3), "4.0"))
    analysis = project.load_cell("""
        import correctionlib, os
        from concurrent.futures import ThreadPoolExecutor
        def evaluate():
            return correctionlib.CorrectionSet.from_file("scale.json")["Offset"].evaluate(1.0)
        def process(events):
            if (pid := os.fork()) == 0:
                os._exit(int(evaluate()))
            with ThreadPoolExecutor(1) as pool:
                return {(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), pool.submit(evaluate).result())}
    """)
    assert project.compute_outputs(analysis, files=["scale.json"]) == {(4, 4.0)}
