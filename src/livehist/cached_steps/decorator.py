"""The decorator. It imports nothing heavy, since clients use it too."""

import functools
import inspect
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from types import FunctionType
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")
RunStep = Callable[[FunctionType, tuple[Any, ...], dict[str, Any]], Any]

_run_step: ContextVar[RunStep | None] = ContextVar("run_step", default=None)  # Unset in the analysis's own threads.


def cached(function: Callable[P, T]) -> Callable[P, T]:
    """Keep the result of `function` for each chunk, so that later queries do not repeat it.

    It is computed again if the function's code, anything that it refers to, its arguments or the chunk have changed.
    It has its own random numbers, and should have no effect other than its result. Outside a query, it is just called.
    """
    if not isinstance(function, FunctionType) or inspect.isgeneratorfunction(function):
        raise TypeError(f"livehist.cached takes a Python function that is not a generator, not {function!r}")

    # A plain function without state can be pickled like the rest of an analysis.
    @functools.wraps(function)
    def call_cached(*arguments: Any, **keywords: Any) -> Any:
        return _call_step(function, arguments, keywords)

    return call_cached


def _call_step(function: FunctionType, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    if (run_step := _run_step.get()) is None:
        return function(*arguments, **keywords)
    with intercept_steps(None):  # A nested step is part of the outer one.
        return run_step(function, arguments, keywords)


@contextmanager
def intercept_steps(run_step: RunStep | None) -> Iterator[None]:
    token = _run_step.set(run_step)
    try:
        yield
    finally:
        _run_step.reset(token)
