"""Refusal of a seed that depends on earlier calls, which would give every chunk the first call's random numbers.

In a single process, a generator that the first call creates continues its stream, and a counter gives each call a new
seed. Both are state, which is restored before each chunk.
"""

import pickle
import random
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import numpy as np

from livehist.analysis_state.global_generators import get_global_state, has_used_numba_generators, take_explicit_seeds
from livehist.analysis_state.state_records import GeneratorRecord
from livehist.executor.loader import AnalysisLoader
from livehist.executor.splitting import discard_printed_text
from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.random_state import GENERATOR_TYPES

_OTHER_SEED = b"another chunk..."


class SeedGuard:
    def __init__(self, loader: AnalysisLoader) -> None:
        self._loader = loader
        self._accepted_datasets: set[str] = set()

    def check_seeds(
        self, dataset: str, run_chunk: Callable[[], Any], half_calls: Iterable[Callable[[], Any]], is_trusted: bool
    ) -> bool:
        """Check the call that has just ended. Return whether that took further calls, which modify its outputs."""
        seeds = take_explicit_seeds()
        if dataset in self._accepted_datasets or not (seeds or has_used_numba_generators()):
            return False
        if not self._loader.has_changed_state():
            return False
        with discard_printed_text():
            if not is_trusted and self._repeats_stream(seeds, run_chunk, half_calls):
                raise AnalysisRefusedError(
                    "it seeds a random generator only in its first call, or from a count of its calls. Every chunk "
                    "is a first call, so all would get the same random numbers. Create the generator in the "
                    "constructor or at the top level, or create it without a seed."
                )
        self._accepted_datasets.add(dataset)
        return not is_trusted

    def _repeats_stream(
        self, seeds: set[int], run_chunk: Callable[[], Any], half_calls: Iterable[Callable[[], Any]]
    ) -> bool:
        """Return whether a second call would draw other numbers than the first, whose own are those of any chunk."""
        generators = self._list_new_generators()
        end_states = self._dump_streams(generators)
        self._loader.reset_streams()
        start_states = self._dump_streams(generators)
        later_seeds = _collect_seeds(run_chunk)
        states = zip(start_states, end_states, self._dump_streams(generators), strict=False)
        continued_states = {end for start, end, later in states if later not in (start, end)}
        has_other_seeds = bool(seeds - later_seeds and later_seeds - seeds)
        if continued_states and not has_other_seeds:
            self._loader.reset_state(_OTHER_SEED)
            _collect_seeds(run_chunk)
            continued_states.intersection_update(self._dump_streams(self._list_new_generators()))
        if not (continued_states or has_other_seeds):
            return False
        first_half, second_half = map(_collect_seeds, half_calls)  # The seed may still come from the events.
        return (seeds - later_seeds or seeds) <= second_half or bool(second_half and first_half == second_half)

    def _list_new_generators(self) -> list[Any]:
        return [
            part
            for part in list_reachable_objects(self._loader.list_changed_values())
            if isinstance(part, GENERATOR_TYPES)
            and not isinstance(part, random.SystemRandom | np.random.SeedSequence)
            and not self._loader.is_seeded_per_chunk(part)
        ]

    def _dump_streams(self, generators: list[Any]) -> list[bytes]:
        """The analysis's own generators are last, since a call may add to them."""
        states = [*get_global_state()[:-1], *(GeneratorRecord(item).saved for item in generators)]
        return [pickle.dumps(state) for state in (*states, *self._loader.snapshot.read_generator_states())]


def _collect_seeds(call: Callable[[], Any]) -> set[int]:
    with suppress(Exception):  # The analysis may require more events, or its initial state.
        call()
    return take_explicit_seeds()
