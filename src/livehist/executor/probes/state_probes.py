"""Decides in which calls the guards repeat the analysis to examine its state. See journal/state-probes.md."""

from collections.abc import Callable, Iterator
from typing import Any

from livehist.executor.loader import AnalysisLoader
from livehist.executor.probes.prefilled_state import PrefilledStateGuard
from livehist.executor.probes.seed_guard import SeedGuard
from livehist.executor.probes.stored_numbers import RunRange, StoredNumberGuard
from livehist.executor.splitting import discard_printed_text
from livehist.model.chunks import Chunk


class StateProbes:
    """One chunk of each data set `is_probed`, and stands for the others.

    What an executor's first chunk of a data set does is presumed to happen in that chunk too. What only a later one
    does is rare, so that executor probes it itself.
    """

    def __init__(self, loader: AnalysisLoader) -> None:
        self._loader = loader
        self._probed_datasets: set[str] = set()
        self._reset_guards()

    def _reset_guards(self) -> None:
        self._state_guard = PrefilledStateGuard(self._loader)
        self._seed_guard, self._number_guard = SeedGuard(self._loader), StoredNumberGuard(self._loader)
        self._seen_datasets: set[str] = set()
        self._has_trusted = False

    def run_checked_call(
        self,
        part: Chunk,
        run_chunk: Callable[[], Any],
        reset_state: Callable[[], None],
        iter_half_calls: Callable[[], Iterator[Callable[[], Any]]],
        run_range: RunRange,
    ) -> Any:
        """Return the outputs of a call from the initial state, after the checks that may repeat it."""

        def repeat_call() -> Any:
            with discard_printed_text():
                reset_state()
                return run_chunk()

        if part.is_probed and part.dataset not in self._probed_datasets:
            self._probed_datasets.add(part.dataset)
            if self._has_trusted:
                self._reset_guards()
        is_trusted = not (part.is_probed or part.dataset in self._seen_datasets)
        self._has_trusted |= is_trusted
        value = self._state_guard.run_analysis(run_chunk, reset_state, iter_half_calls(), is_trusted)
        self._seen_datasets.add(part.dataset)
        needs_repetition, has_halves = self._loader.has_used_stale_code(), part.stop - part.start > 1
        if has_halves:
            needs_repetition |= self._seed_guard.check_seeds(part.dataset, run_chunk, iter_half_calls(), is_trusted)
        if needs_repetition:
            value = repeat_call()
        if has_halves and self._number_guard.check_numbers(part, run_range, is_trusted):
            value = repeat_call()
        if part.is_probed:
            value = self._state_guard.check_lazy_variables(part.dataset, run_chunk, reset_state, value)
        return value
