"""Bounds checks for the user's numba code, where an unchecked index would read what earlier chunks left in memory."""

from collections.abc import Mapping
from typing import Any

from numba.np import npyimpl
from numba.np.ufunc import decorators, ufuncbuilder

from livehist.analysis_state.frozen_values import record_compilation
from livehist.environment.library_patches import replace_attributes
from livehist.shipping.local_modules import is_local_path

_compile_ufunc = ufuncbuilder.UFuncDispatcher.compile
_emit_kernel_call = npyimpl._Kernel.generate


def needs_bounds_checks(function: Any, options: Mapping[str, Any]) -> bool:
    """Return whether `function` is the user's own, and its numba `options` do not disable the checks."""
    is_user_code = is_local_path(function.__module__ or "", function.__code__.co_filename)
    return is_user_code and options.get("boundscheck") is not False


def _compile_checked_ufunc(dispatcher: Any, *arguments: Any, **options: Any) -> Any:
    if needs_bounds_checks(dispatcher.py_func, dispatcher.targetoptions | options):
        options["boundscheck"] = True
    record_compilation(dispatcher.py_func)
    return _compile_ufunc(dispatcher, *arguments, **options)


def _emit_checked_kernel_call(kernel: Any, *values: Any) -> Any:
    """Call a ufunc's kernel from compiled code and propagate its exception, which numba's own call discards."""
    if kernel.cres.objectmode:
        return _emit_kernel_call(kernel, *values)
    inner, outer = kernel.inner_sig, kernel.outer_sig
    arguments = list(map(kernel.cast, values, outer.args, inner.args))
    result = kernel.context.call_internal(kernel.builder, kernel.cres.fndesc, inner, arguments)
    return kernel.cast(result, inner.return_type, outer.return_type)


def install_ufunc_checks() -> None:
    """Make the user's `numba.vectorize` and `numba.guvectorize` functions raise `IndexError` from now on."""
    replace_attributes({(ufuncbuilder.UFuncDispatcher, "compile"): _compile_checked_ufunc})
    replace_attributes({(npyimpl._Kernel, "generate"): _emit_checked_kernel_call})
    for decorator in (decorators.Vectorize, decorators.GUVectorize):
        # The parallel target discards exceptions, and gains nothing with one thread.
        del decorator.target_registry["parallel"]
        decorator.target_registry["parallel"] = decorator.target_registry["cpu"]


def verify_ufunc_checks() -> bool:
    """A compilation would delay the template by 0.1 s, so this verifies only that numba would call the patch."""
    ufunc = decorators.Vectorize(lambda value: value, target="parallel")
    return bool(ufunc._dispatcher.compile.__func__ is _compile_checked_ufunc)  # type: ignore[attr-defined]
