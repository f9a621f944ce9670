"""Refusal of random numbers that the first call stores for later ones, such as the parameters of toys.

A single process draws them once. Every chunk is a first call, and would draw its own.
"""

import pickle
from collections.abc import Callable, Sequence
from typing import Any

from livehist.executor.failures import AnalysisRefusedError
from livehist.executor.global_generators import get_global_state
from livehist.executor.loader import AnalysisLoader
from livehist.executor.prefilled_state import ALL_ENTRIES, compute_leaf_digests, describe_entry
from livehist.executor.splitting import discard_printed_text
from livehist.executor.state_records import MappingRecord, list_changed_keys
from livehist.shipping.random_state import GENERATOR_TYPES
from livehist.shipping.value_digests import compute_digest

# The running maximum of random numbers survives the later calls of one probe with a probability of at most a half.
_PROBE_SEEDS = [bytes([index]) * 16 for index in range(1, 17)]
_LATER_SEED = b"a later chunk..."

# By the index of a record, which loading the analysis again keeps, and by key.
_Digests = dict[tuple[int, Any], bytes]
Calls = Sequence[Callable[[], Any]]


class StoredNumberGuard:
    def __init__(self, loader: AnalysisLoader) -> None:
        self._loader = loader
        self._checked_datasets: set[str] = set()
        self._start_streams = b""

    def start_chunk(self, dataset: str) -> None:
        self._start_streams = b"" if dataset in self._checked_datasets else self._dump_streams()
        self._checked_datasets.add(dataset)

    def check_numbers(self, half_calls: Calls) -> bool:
        """Check the call that has just ended. Return whether that took further calls, which modify its outputs.

        `half_calls` run the analysis on the halves of the chunk, and keep its state.
        """
        if not (self._start_streams and self._loader.list_changed_records()):
            return False
        if self._start_streams == self._dump_streams():
            return False
        try:
            with discard_printed_text(), self._loader.input_guard.forget_refusals():
                entry = self._find_stored_numbers(half_calls)
        except MemoryError:
            raise
        except Exception:  # The analysis may require more events, or its initial state.
            return True
        if entry is not None:
            name = describe_entry(list(self._loader.snapshot.origins)[entry[0]], entry[1], self._loader.snapshot)
            raise AnalysisRefusedError(
                f"its first call stores random numbers in {name}, and later calls use them. Every chunk is a first "
                "call, so each would get other numbers. Draw them in the constructor, at the top level or in a "
                "functools.cache function."
            )
        return True

    def _find_stored_numbers(self, half_calls: Calls) -> tuple[int, Any] | None:
        """Return an entry that no later call modifies, and that has a reproducible effect of the first call's seed."""
        digests, outputs = self._run_probe(_PROBE_SEEDS[0], half_calls)
        entries, changed_paths = dict.fromkeys(digests), set[Any]()
        for index, seed in enumerate(_PROBE_SEEDS[1:]):
            if not entries:
                return None
            other_digests, other_outputs = self._run_probe(seed, half_calls)
            entries = {entry: None for entry in entries if entry in other_digests}
            if index == 0:
                entries = {entry: None for entry in entries if other_digests[entry] != digests[entry]}
                if not (changed_paths := {path for path, item in outputs.items() if other_outputs.get(path) != item}):
                    return None
        repeated_digests, repeated_outputs = self._run_probe(_PROBE_SEEDS[0], half_calls)
        if all(repeated_outputs.get(path) != outputs[path] for path in changed_paths):
            return None
        return next((entry for entry in entries if repeated_digests.get(entry) == digests[entry]), None)

    def _run_probe(self, seed: bytes, half_calls: Calls) -> tuple[_Digests, dict[Any, bytes]]:
        """Return what a first call with `seed` stores for good, and the outputs of a later call on other events."""
        self._loader.reset_state(seed)
        half_calls[0]()
        kept, outputs = self._compute_digests(), None
        for later_seed, call in ((seed, half_calls[0]), (_LATER_SEED, half_calls[0]), (_LATER_SEED, half_calls[1])):
            if kept:
                self._loader.reset_streams(later_seed)
                outputs = call()
                kept = {entry: item for entry, item in self._compute_digests().items() if kept.get(entry) == item}
        return kept, compute_leaf_digests(outputs)

    def _compute_digests(self) -> _Digests:
        """A dict that gains keys is a memo of each chunk's numbers, so each digest covers its length."""
        changes, digests = self._loader.snapshot.read_changes(), _Digests()
        for index, record in enumerate(self._loader.snapshot.origins):
            if record in changes:
                contents = changes[record]
                if isinstance(record, MappingRecord):
                    values = {
                        key: [len(contents), contents.get(key)] for key in list_changed_keys(record.saved, contents)
                    }
                else:
                    values = {ALL_ENTRIES: [contents]}
                digests |= {(index, key): compute_digest(item, (), GENERATOR_TYPES) for key, item in values.items()}
        return digests

    def _dump_streams(self) -> bytes:
        return pickle.dumps([get_global_state(), self._loader.snapshot.read_generator_states()])
