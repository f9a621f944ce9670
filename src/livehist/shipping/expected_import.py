"""What an executor needs to check its own import of the shipped modules, and to take the client's values instead."""

import importlib
import os
import sys
import threading
from collections.abc import Iterable
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from cachetools import LRUCache, cached

from livehist.shipping.aliases import build_view_reductions
from livehist.shipping.artifact import ExpectedImport, ExpectedVariable, ValueSummary
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import AnalysisPickler, is_importable
from livehist.shipping.reference_import import Comparison
from livehist.shipping.value_digests import compute_digest, compute_structure_digest
from livehist.shipping.value_summaries import summarize_value

# Of the values that are sent only in case an executor computes others.
MAX_VALUE_BYTES = 1 << 20
MAX_TOTAL_VALUE_BYTES = 4 << 20


class ImportCandidate(NamedTuple):
    """A variable that the analysis may use, and to which the reference import gave the client's `value`."""

    variable: Variable
    value: Any
    digest: bytes
    is_named: bool
    is_quoted: bool


def _get_namespace(module_name: str) -> dict[str, Any]:
    return vars(importlib.import_module(module_name))


class _NamespaceReference(NamedTuple):
    module_name: str

    def __reduce__(self) -> tuple[Any, ...]:
        return _get_namespace, (self.module_name,)


class _ModuleValuePickler(AnalysisPickler):
    """A lambda or closure of a module keeps that module as its globals, instead of a copy of those that it names."""

    def _reduce_function(self, function: FunctionType) -> Any:
        reduction, module_name = super()._reduce_function(function), function.__globals__.get("__name__", "")
        if (
            reduction is NotImplemented
            or getattr(sys.modules.get(module_name), "__dict__", None) is not function.__globals__
        ):
            return reduction
        create_function, (code, _, *arguments), (attributes, slots), *rest = reduction
        arguments = [code, _NamespaceReference(module_name), *arguments]
        return create_function, tuple(arguments), (attributes, slots | {"__globals__": {}}), *rest


def list_package_names(module_names: Iterable[str]) -> frozenset[str]:
    return frozenset(name.partition(".")[0] for name in module_names)


def get_library_name(value: Any) -> str:
    return str(getattr(value, "__module__", None) or type(value).__module__).partition(".")[0]


def get_package_version(name: str) -> str | None:
    """Return None unless this process has imported the package."""
    return (
        None if (module := sys.modules.get(name)) is None else str(getattr(module, "__dict__", {}).get("__version__"))
    )


class _Description(NamedTuple):
    structure_digest: bytes
    summary: ValueSummary
    pickle_size: int | None  # None if the value is never sent.


def _build_description_key(candidate: ImportCandidate, *arguments: frozenset[str]) -> object:
    """Several modules may have imported one value."""
    variable, value, digest, is_named, is_quoted = candidate
    return id(value), digest, (is_named or is_quoted) and not variable.is_defined_as(value), *arguments


@cached(LRUCache(1 << 15), key=_build_description_key, lock=threading.Lock())
def describe_candidate(
    candidate: ImportCandidate, directories: frozenset[str], package_names: frozenset[str]
) -> _Description:
    variable, value, _, is_named, is_quoted = candidate
    is_definition = variable.is_defined_as(value) or isinstance(value, ModuleType) or is_importable(value)
    pickle_size = None
    if (is_named or is_quoted) and not is_definition:
        with suppress(Exception):  # The executor refuses the analysis if it needs this value.
            pickle_size = len(_ModuleValuePickler(max_bytes=MAX_VALUE_BYTES).dump_bytes(value))
    arguments = value, directories, package_names
    return _Description(compute_structure_digest(*arguments), summarize_value(*arguments), pickle_size)


def _build_cache_key(comparison: Comparison, candidates: list[ImportCandidate], directories: frozenset[str]) -> object:
    summaries = tuple((item.variable, item.digest, item.is_named, item.is_quoted) for item in candidates)
    return summaries, tuple(comparison.module_names), directories


@cached(LRUCache(16), key=_build_cache_key, lock=threading.Lock())
def _describe_variables(
    comparison: Comparison, candidates: list[ImportCandidate], directories: frozenset[str]
) -> tuple[list[ExpectedVariable], bytes, frozenset[str]]:
    package_names, libraries = list_package_names(comparison.module_names), comparison.library_variables
    descriptions = {item.variable: describe_candidate(item, directories, package_names) for item in candidates}
    values, free_bytes = {}, MAX_TOTAL_VALUE_BYTES
    for variable, value, *_ in sorted(candidates, key=lambda candidate: not candidate.is_named):
        if variable not in libraries and (size := descriptions[variable].pickle_size) and size <= free_bytes:
            values[variable], free_bytes = value, free_bytes - size
    variables = [
        ExpectedVariable(
            *variable,
            b"" if variable in libraries else digest,
            descriptions[variable].structure_digest,
            descriptions[variable].summary,
            variable in values,
            is_named,
            get_library_name(value) if variable in libraries else None,
        )
        for variable, value, digest, is_named, _ in candidates
    ]
    content = (pickler := _ModuleValuePickler()).dump_bytes(values)
    if reductions := build_view_reductions(pickler.objects.values()):
        content = _ModuleValuePickler(reductions).dump_bytes(values)
    return variables, content, frozenset(text for text in pickler.strings if text.startswith("/"))


def build_expected_import(
    comparison: Comparison, candidates: list[ImportCandidate], directories: frozenset[str]
) -> tuple[ExpectedImport, frozenset[str]]:
    """Also return the absolute paths in its values."""
    variables, pickled_values, paths = _describe_variables(comparison, candidates, directories)
    defaulted_names = [
        os.fsencode(name)
        for name, digest in sorted(comparison.environment.items())
        if digest != compute_digest(os.environ.get(name), directories)
    ]
    return ExpectedImport(comparison.module_names, [], variables, pickled_values, defaulted_names), paths
