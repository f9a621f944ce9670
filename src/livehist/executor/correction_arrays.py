"""Evaluates correctionlib's corrections on long arrays with `CorrectionTable`. See journal/array-corrections.md.

The library evaluates a sample of each call too. It gets the whole call if that differs, or if an element fails.
"""

import functools
import json
import operator
import threading
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from types import SimpleNamespace
from typing import Any

import awkward as ak
import numpy as np
from cachetools import LRUCache, cached
from correctionlib import highlevel

from livehist.environment.library_patches import UnsupportedInputError, check_supported
from livehist.executor.correction_tables import MAX_NUMBER_COUNT, CorrectionTable, decode_correction
from livehist.outputs.kernels.calls import Floats

MIN_LENGTH = 4096
MAX_JSON_BYTES_PER_ELEMENT = 4  # A table is built once the elements so far would have repaid that.
BLOCK_LENGTH = 4096
_SAMPLE_LENGTH = 16
_OPERATIONS = {"+": operator.add, "*": operator.mul, "/": operator.truediv, "last": lambda _, right: right}
_ARGUMENT_TYPES = (str, int, float, np.number, np.ndarray, ak.Array)
_STOCK_METHODS: dict[type, Any] = {cls: cls.evaluate for cls in (highlevel.Correction, highlevel.CompoundCorrection)}

FindJson = Callable[[Any, str, bool], bytes]  # Takes a set, a name, and whether that is a compound's.

_element_counts = Counter[bytes]()


@cached(LRUCache(32 * MAX_NUMBER_COUNT, lambda table: table.number_count if table else 1000), lock=threading.Lock())
def _build_table(text: bytes, strings: tuple[tuple[str, str], ...]) -> CorrectionTable | None:
    try:
        return CorrectionTable(decode_correction(text), dict(strings))
    except (UnsupportedInputError, RuntimeError, ValueError):  # The last two come from an unusual formula.
        return None


@functools.lru_cache(maxsize=1024)
def _has_formulas(text: bytes) -> bool:
    return b'"formula' in text


def _get_table(text: bytes, strings: Mapping[str, str], element_count: int) -> CorrectionTable:
    _element_counts[text] += element_count
    check_supported(MAX_JSON_BYTES_PER_ELEMENT * _element_counts[text] >= len(text))
    if (table := _build_table(text, tuple(strings.items()))) is None:
        raise UnsupportedInputError
    return table


def _evaluate_stack(compound: Any, tables: Sequence[CorrectionTable], names: list[str], inputs: Floats) -> Floats:
    results = None
    for table in tables:
        factors = table.evaluate(inputs[list(map(names.index, table.input_names))])
        for index in map(names.index, compound["inputs_update"]):
            inputs[index] = _OPERATIONS[compound["input_op"]](inputs[index], factors)
        results = factors if results is None else _OPERATIONS[compound["output_op"]](results, factors)
    check_supported(results is not None)
    return np.asarray(results)


def _evaluate_blocks(correction: Any, find_json: FindJson, arguments: Sequence[Any]) -> Floats:
    lengths = {value.shape for value in arguments if type(value) is np.ndarray}
    check_supported(len(lengths) == 1 and len(shape := lengths.pop()) == 1 and shape[0] >= MIN_LENGTH)
    variables, (length,) = correction._base.inputs, shape
    check_supported(len(variables) == len(arguments))
    names, strings = [variable.name for variable in variables], {}
    for variable, value in zip(variables, arguments, strict=True):
        if variable.type == "string":
            check_supported(type(value) is str)
            strings[variable.name] = value
        else:
            check_supported(np.can_cast(np.asarray(value).dtype, np.int64 if variable.type == "int" else np.float64))
    is_compound = isinstance(correction, highlevel.CompoundCorrection)
    text = find_json(correction._context, correction._name, is_compound)
    if is_compound:
        compound = json.loads(text)
        texts = [find_json(correction._context, name, False) for name in compound["stack"]]
        tables = [_get_table(text, strings, length) for text in texts]
        evaluate_block = functools.partial(_evaluate_stack, compound, tables, names)
    else:
        check_supported(_has_formulas(text))  # The library is as fast with tables of numbers.
        evaluate_block = functools.partial(_get_table(text, strings, length).evaluate)
    results = np.empty(length)
    with np.errstate(all="ignore"):
        for start in range(0, length, BLOCK_LENGTH):
            block = slice(start, start + BLOCK_LENGTH)
            inputs = np.zeros((len(names), len(results[block])))
            for row, value in zip(inputs, arguments, strict=True):
                row[:] = value[block] if type(value) is np.ndarray else 0.0 if type(value) is str else value
            results[block] = values = evaluate_block(inputs)
            check_supported(not np.isnan(values).any())  # The sign of a NaN depends on the instructions.
    return results


def _evaluate_vector(correction: Any, find_json: FindJson, *arguments: Any) -> Any:
    """Like `evalv` of correctionlib's core."""
    try:
        results = _evaluate_blocks(correction, find_json, arguments)
        sample = slice(None, None, len(results) // _SAMPLE_LENGTH)
        expected = correction._base.evalv(*(item[sample] if type(item) is np.ndarray else item for item in arguments))
        if expected.tobytes() == results[sample].tobytes():
            return results
    except (UnsupportedInputError, RuntimeError, ValueError, IndexError):  # The library raises its own error.
        pass
    return correction._base.evalv(*arguments)


def evaluate_arrays(find_json: FindJson, correction: Any, *arguments: Any) -> Any:
    """Run the library's own `evaluate`, which broadcasts the arguments, with another core."""
    check_supported(type(correction) in _STOCK_METHODS and all(isinstance(item, _ARGUMENT_TYPES) for item in arguments))
    check_supported(any(isinstance(item, np.ndarray | ak.Array) for item in arguments))
    core = SimpleNamespace(evalv=functools.partial(_evaluate_vector, correction, find_json))
    return _STOCK_METHODS[type(correction)](SimpleNamespace(_base=core), *arguments)
