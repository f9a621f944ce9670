"""A correction of correctionlib as flat tables, which evaluate arrays in blocks. See journal/array-corrections.md.

Every node becomes a binning of one input, and every leaf a formula with parameters. Other nodes are unsupported.
"""

import json
import math
from collections.abc import Mapping, Sequence
from typing import Any

import numba
import numpy as np
from correctionlib import _core

from livehist.environment.library_patches import check_supported
from livehist.events.decoding.kernels import can_cache_kernels
from livehist.executor.correction_formulas import Formula, parse_formula
from livehist.outputs.kernels.calls import Floats, Offsets

MAX_FORMULA_COUNT = 8  # Each costs a pass over a block.
MAX_NUMBER_COUNT = 1 << 18  # A larger table could count as the array at which a chunk is split.
_MAX_CATEGORY_KEY = 1 << 31
_ERROR = -1  # As a child. Leaves are -2, -3 and so on.


def decode_correction(text: bytes) -> Any:
    """Return the JSON value with the floats that correctionlib parses, which are not always correctly rounded."""
    tokens: set[str] = set()
    json.loads(text, parse_float=tokens.add)
    check_supported(len(ordered := list(tokens)) <= MAX_NUMBER_COUNT)
    variable = {"name": "index", "type": "real"}
    edges = np.arange(len(ordered) + 2.0).tolist()
    data = {"nodetype": "binning", "input": "index", "edges": edges, "flow": "error", "content": "CONTENT"}
    correction = {"name": "numbers", "version": 1, "inputs": [variable], "output": variable, "data": data}
    source = json.dumps({"schema_version": 2, "corrections": [correction]})
    source = source.replace('"CONTENT"', f"[{','.join([*ordered, '0.0'])}]")
    values: Any = _core.CorrectionSet.from_string(source)["numbers"].evalv(np.arange(len(ordered) + 1.0))
    return json.loads(text, parse_float=dict(zip(ordered, values.tolist(), strict=False)).__getitem__)


@numba.njit(
    "boolean(int64, int64[:, ::1], float64[::1], int64[::1], float64[:, ::1], int64[::1])",
    cache=can_cache_kernels(),
    nogil=True,
)
def _find_leaves(root: int, nodes: Offsets, edges: Floats, children: Offsets, inputs: Floats, leaves: Offsets) -> bool:
    """Return False if an element reaches `_ERROR`. As in `std::upper_bound`, NaN is above every edge."""
    for position in range(len(leaves)):
        node = root
        while node >= 0:
            value, first, count = inputs[nodes[node, 0], position], nodes[node, 1], nodes[node, 2]
            index = first
            while count > 1:
                half = count >> 1
                index = index if value < edges[index + half] else index + half
                count -= half
            node = children[nodes[node, 3] + index - first + (not value < edges[index])]
        if node == _ERROR:
            return False
        leaves[position] = -2 - node
    return True


class CorrectionTable:
    """`strings` has the value of each string input of `correction`, by name."""

    def __init__(self, correction: Mapping[str, Any], strings: Mapping[str, str]) -> None:
        self.input_names: list[str] = [item["name"] for item in correction["inputs"]]
        self._generic_formulas, self._strings = correction.get("generic_formulas"), strings
        self._nodes: Any = []  # Each has its input, its first edge, its edge count and its first child.
        self._edges: Any = []
        self._children: Any = []  # Those of a node begin with its underflow, and end with its overflow.
        self._leaves: Any = []  # Each has its formula's index and its first parameter.
        self._parameters: Any = []
        self._index_by_formula: dict[tuple[Formula, tuple[int, ...]], int] = {}  # With the inputs of its variables.
        self._root = self._add_content(correction["data"])
        self.number_count = sum(map(len, (self._edges, self._children, self._parameters))) + 4 * len(self._nodes)
        check_supported(self.number_count <= MAX_NUMBER_COUNT)
        self._nodes, self._children = np.array(self._nodes, np.int64).reshape(-1, 4), np.array(self._children, np.int64)
        self._edges, self._parameters = np.array(self._edges, np.float64), np.array(self._parameters, np.float64)
        self._leaves = np.array(self._leaves, np.int64).reshape(-1, 2).T.copy()

    def evaluate(self, inputs: Floats) -> Floats:
        """`inputs` has a row for each input. Those of strings are ignored."""
        leaves, results = np.empty(inputs.shape[1], np.int64), np.empty(inputs.shape[1])
        check_supported(_find_leaves(self._root, self._nodes, self._edges, self._children, inputs, leaves))
        formula_indexes, starts = self._leaves[0].take(leaves), self._leaves[1].take(leaves)
        for (formula, variables), index in self._index_by_formula.items():
            selection = np.flatnonzero(formula_indexes == index) if len(self._index_by_formula) > 1 else slice(None)
            results[selection] = self._evaluate_formula(
                formula, inputs[list(variables)][:, selection], starts[selection]
            )
        return results

    def _evaluate_formula(self, formula: Formula, variables: Floats, starts: Offsets) -> Floats:
        def get_operand(index: int) -> Any:
            if index < len(variables):
                return np.ascontiguousarray(variables[index])
            return self._parameters[index - len(variables) :].take(starts)

        return formula.evaluate(get_operand, len(starts))

    def _add_content(self, content: Any) -> int:
        match content:
            case float() | int():
                return self._add_leaf("[0]", [], [content])
            case {"nodetype": "formula"}:
                return self._add_leaf(content["expression"], content["variables"], content.get("parameters") or [])
            case {"nodetype": "formularef"}:
                formula = (self._generic_formulas or [])[content["index"]]
                return self._add_leaf(formula["expression"], formula["variables"], content["parameters"])
            case {"nodetype": "binning"}:
                return self._add_binning([content["input"]], [content["edges"]], content)
            case {"nodetype": "multibinning"}:
                return self._add_binning(content["inputs"], content["edges"], content)
        check_supported(content["nodetype"] == "category")
        return self._add_category(content)

    def _add_leaf(self, expression: str, variables: Sequence[str], parameters: Sequence[float]) -> int:
        formula = parse_formula(expression, len(variables))
        key = formula, tuple(map(self.input_names.index, variables))
        index = self._index_by_formula.setdefault(key, len(self._index_by_formula))
        check_supported(index < MAX_FORMULA_COUNT and len(parameters) >= formula.parameter_count)
        self._leaves.append((index, len(self._parameters)))
        self._parameters += parameters
        return -1 - len(self._leaves)

    def _add_nodes(self, name: str, edges: Sequence[Any], children_by_node: Sequence[Sequence[int]]) -> list[int]:
        first_index, input_index = len(self._nodes), self.input_names.index(name)
        for children in children_by_node:
            self._nodes.append((input_index, len(self._edges), len(edges), len(self._children)))
            self._children += children
        self._edges += map(float, edges)  # An infinite one is a string.
        return list(range(first_index, len(self._nodes)))

    def _add_binning(self, names: Sequence[str], edges_by_axis: Sequence[Any], content: Mapping[str, Any]) -> int:
        """Versions of correctionlib round uniform bins differently."""
        flow = content["flow"]
        check_supported(flow != "wrap" and all(type(edges) is list and edges[1:] for edges in edges_by_axis))
        outside = _ERROR if flow in ("clamp", "error") else self._add_content(flow)
        items = list(map(self._add_content, content["content"]))
        for name, edges in reversed(list(zip(names, edges_by_axis, strict=True))):
            rows = (items[start : start + len(edges) - 1] for start in range(0, len(items), len(edges) - 1))
            children = [[row[0], *row, row[-1]] if flow == "clamp" else [outside, *row, outside] for row in rows]
            items = self._add_nodes(name, edges, children)
        return items[0]

    def _add_category(self, content: Mapping[str, Any]) -> int:
        value_by_key = {item["key"]: item["value"] for item in reversed(content["content"])}  # The first one counts.
        default = content.get("default")
        if content["input"] in self._strings:
            value = value_by_key.get(self._strings[content["input"]], default)
            return _ERROR if value is None else self._add_content(value)
        check_supported(value_by_key and all(abs(key) < _MAX_CATEGORY_KEY for key in value_by_key))
        outside = _ERROR if default is None else self._add_content(default)
        edges = sorted({key + offset for key in value_by_key for offset in (0, 1)})
        keys = [-math.inf, *edges]
        children = [self._add_content(value_by_key[key]) if key in value_by_key else outside for key in keys]
        return self._add_nodes(content["input"], edges, [children])[0]
