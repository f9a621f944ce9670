"""Refusal of a seed that depends on earlier calls, which would give every chunk the first call's random numbers.

In a single process, a generator that the first call creates continues its stream, and a counter gives each call a new
seed. Both are state, which is restored before each chunk.
"""

import pickle
import random
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from livehist.executor.failures import AnalysisRefusedError
from livehist.executor.global_generators import get_global_state, take_explicit_seeds
from livehist.executor.loader import AnalysisLoader
from livehist.executor.splitting import discard_printed_text
from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.random_state import GENERATOR_TYPES


class SeedGuard:
    def __init__(self, loader: AnalysisLoader) -> None:
        self._loader = loader
        self._accepted_datasets: set[str] = set()

    def check_seeds(self, dataset: str, run_chunk: Callable[[], Any], half_calls: Iterable[Callable[[], Any]]) -> bool:
        """Check the call that has just ended. Return whether that took further calls, which modify its outputs."""
        seeds = take_explicit_seeds()
        if not seeds or dataset in self._accepted_datasets:
            return False
        if not self._loader.list_changed_records() and self._loader.snapshot.problem is None:
            return False
        with discard_printed_text():
            if lost_seeds := self._find_lost_seeds(seeds, run_chunk):
                first_half, second_half = map(_collect_seeds, half_calls)
                if second_half and (lost_seeds <= second_half or first_half == second_half):
                    raise AnalysisRefusedError(
                        "it seeds a random generator only in its first call, or from a count of its calls. Every chunk "
                        "is a first call, so all would get the same random numbers. Create the generator in the "
                        "constructor or at the top level, or create it without a seed."
                    )
        self._accepted_datasets.add(dataset)
        return True

    def _find_lost_seeds(self, seeds: set[int], run_chunk: Callable[[], Any]) -> set[int]:
        """Return the `seeds` that a second call does not use, if it draws other numbers instead."""
        snapshot, changed_records = self._loader.snapshot, self._loader.list_changed_records()
        parts = list_reachable_objects([record.read_contents() for record in changed_records])
        generators = [part for part in parts if isinstance(part, GENERATOR_TYPES) and part not in snapshot]
        generators = [item for item in generators if not isinstance(item, random.SystemRandom)]  # It has no state.
        generator_states, first_end_state = pickle.dumps(generators), self._dump_streams()
        self._loader.restore_records(kept_records=set(changed_records))
        start_state = self._dump_streams()
        later_seeds = _collect_seeds(run_chunk)
        has_continued = generator_states != pickle.dumps(generators)
        has_continued |= self._dump_streams() not in (start_state, first_end_state)
        return seeds - later_seeds if has_continued or later_seeds - seeds else set()

    def _dump_streams(self) -> bytes:
        return pickle.dumps([get_global_state()[:2], self._loader.snapshot.read_generator_states()])


def _collect_seeds(call: Callable[[], Any]) -> set[int]:
    with suppress(Exception):  # The analysis may require more events, or its initial state.
        call()
    return take_explicit_seeds()
