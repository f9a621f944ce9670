"""Refusal of a seed that depends on earlier calls, which would give every chunk the first call's random numbers.

In a single process, a generator that the first call creates continues its stream, and a counter gives each call a new
seed. Both are state, which is restored before each chunk.
"""

import random
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import awkward as ak
import numpy as np

from livehist.analysis_state.global_generators import has_used_numba_generators, take_explicit_seeds
from livehist.executor.loader import AnalysisLoader
from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.random_state import GENERATOR_TYPES

_OTHER_SEED = b"another chunk..."


def check_seeds(loader: AnalysisLoader, run_chunk: Callable[[], Any], half_calls: Iterable[Callable[[], Any]]) -> None:
    """Check the call that has just ended, by further calls."""
    seeds = take_explicit_seeds()
    if (seeds or has_used_numba_generators()) and _repeats_stream(loader, seeds, run_chunk, half_calls):
        raise AnalysisRefusedError(
            "it seeds a random generator only in its first call, or from a count of its calls. Every chunk "
            "is a first call, so all would get the same random numbers. Create the generator in the "
            "constructor or at the top level, or create it without a seed."
        )


def _repeats_stream(
    loader: AnalysisLoader, seeds: set[int], run_chunk: Callable[[], Any], half_calls: Iterable[Callable[[], Any]]
) -> bool:
    """Return whether a second call would draw other numbers than the first, whose own are those of any chunk."""
    generators = list_new_generators(loader)
    end_states = loader.dump_streams(generators)
    loader.reset_streams()
    start_states = loader.dump_streams(generators)
    later_seeds = _collect_seeds(run_chunk)
    states = zip(start_states, end_states, loader.dump_streams(generators), strict=False)
    continued_states = {end for start, end, later in list(states)[1:] if later not in (start, end)}
    has_other_seeds = bool(seeds - later_seeds and later_seeds - seeds)
    if continued_states and not has_other_seeds:
        loader.reset_state(_OTHER_SEED)
        _collect_seeds(run_chunk)
        continued_states.intersection_update(loader.dump_streams(list_new_generators(loader)))
    if not (continued_states or has_other_seeds):
        return False
    first_half, second_half = map(_collect_seeds, half_calls)  # The seed may still come from the events.
    return (seeds - later_seeds or seeds) <= second_half or bool(second_half and first_half == second_half)


def list_new_generators(loader: AnalysisLoader) -> list[Any]:
    return [
        part
        for part in list_reachable_objects(
            loader.list_changed_values(), leaf_types=(ak.Array, ak.Record), leaves=loader.snapshot
        )
        if isinstance(part, GENERATOR_TYPES)
        and not isinstance(part, random.SystemRandom | np.random.SeedSequence)
        and not loader.is_seeded_per_chunk(part)
    ]


def _collect_seeds(call: Callable[[], Any]) -> set[int]:
    with suppress(Exception):  # The analysis may require more events, or its initial state.
        call()
    return take_explicit_seeds()
