"""What an executor needs to check its own import of the shipped modules, and to take the client's values instead."""

import importlib
import os
import sys
import threading
from collections.abc import Collection, Iterable
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from cachetools import LRUCache, cached

from livehist.shipping.aliases import build_view_reductions
from livehist.shipping.artifact import ExpectedImport, ExpectedVariable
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


def _select_values(comparison: Comparison, candidates: list[ImportCandidate]) -> dict[Variable, Any]:
    values, free_bytes = {}, MAX_TOTAL_VALUE_BYTES
    for variable, value, _, is_named, is_quoted in sorted(candidates, key=lambda candidate: not candidate.is_named):
        is_definition = variable.is_defined_as(value) or isinstance(value, ModuleType) or is_importable(value)
        if (is_named or is_quoted) and not (is_definition or variable in comparison.library_variables):
            try:
                free_bytes -= len(_ModuleValuePickler(max_bytes=min(MAX_VALUE_BYTES, free_bytes)).dump_bytes(value))
            except Exception:  # The executor refuses the analysis if it needs this value.
                continue
            values[variable] = value
    return values


def _build_cache_key(comparison: Comparison, candidates: list[ImportCandidate], directories: Collection[str]) -> object:
    summaries = tuple((item.variable, item.digest, item.is_named, item.is_quoted) for item in candidates)
    return summaries, tuple(comparison.module_names), frozenset(directories)


@cached(LRUCache(16), key=_build_cache_key, lock=threading.Lock())
def _describe_variables(
    comparison: Comparison, candidates: list[ImportCandidate], directories: Collection[str]
) -> tuple[list[ExpectedVariable], bytes, frozenset[str]]:
    values, package_names = _select_values(comparison, candidates), list_package_names(comparison.module_names)
    variables = [
        ExpectedVariable(
            *variable,
            b"" if variable in comparison.library_variables else digest,
            compute_structure_digest(value, directories, package_names),
            summarize_value(value, directories, package_names),
            variable in values,
            is_named,
            get_library_name(value) if variable in comparison.library_variables else None,
        )
        for variable, value, digest, is_named, _ in candidates
    ]
    content = (pickler := _ModuleValuePickler()).dump_bytes(values)
    if reductions := build_view_reductions(pickler.objects.values()):
        content = _ModuleValuePickler(reductions).dump_bytes(values)
    return variables, content, frozenset(text for text in pickler.strings if text.startswith("/"))


def build_expected_import(
    comparison: Comparison, candidates: list[ImportCandidate], directories: Collection[str]
) -> tuple[ExpectedImport, frozenset[str]]:
    """Also return the absolute paths in its values."""
    variables, pickled_values, paths = _describe_variables(comparison, candidates, directories)
    defaulted_names = [
        os.fsencode(name)
        for name, digest in sorted(comparison.environment.items())
        if digest != compute_digest(os.environ.get(name), directories)
    ]
    return ExpectedImport(comparison.module_names, [], variables, pickled_values, defaulted_names), paths
