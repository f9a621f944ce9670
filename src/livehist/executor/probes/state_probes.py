"""Decides in which calls the guards repeat the analysis to examine its state. See journal/state-probes.md."""

from typing import Any

from livehist.analysis_state.global_generators import has_used_numba_generators, take_explicit_seeds
from livehist.executor.loader import AnalysisLoader
from livehist.executor.probes.prefilled_state import ChunkCalls, PrefilledStateGuard, compute_leaf_digests
from livehist.executor.probes.random_numbers import check_seeds, check_stored_numbers, may_carry_numbers
from livehist.executor.splitting import discard_printed_text
from livehist.model.chunks import Chunk
from livehist.shipping.aliases import list_reachable_objects

# Outputs with objects of these may read the chunk's columns later, or have rows that the call has captured.
_LAZY_OUTPUT_MODULES = ("awkward", "coffea.nanoevents", "livehist.events", "livehist.outputs.derived")


def _is_self_contained(outputs: Any) -> bool:
    types = set(map(type, list_reachable_objects(outputs, follows_closures=False)))
    return not any(str(item.__module__).startswith(_LAZY_OUTPUT_MODULES) for item in types)


class StateProbes:
    """One chunk of each data set `is_probed`, and stands for the others.

    What an executor's first chunk of a data set does is presumed to happen in that chunk too. What only a later one
    does is rare, so that executor probes it itself.
    """

    def __init__(self, loader: AnalysisLoader) -> None:
        self._loader = loader
        self._probed_datasets: set[str] = set()
        self._forget_acceptances()

    def _forget_acceptances(self) -> None:
        self._state_guard = PrefilledStateGuard(self._loader)
        self._accepted_uses: set[tuple[str, bool, bool]] = set()  # Of random generators.
        self._seen_datasets: set[str] = set()
        self._has_trusted = False

    def run_checked_call(self, part: Chunk, calls: ChunkCalls, writes_files: bool) -> Any:
        """Return the outputs of a call from the initial state, after the checks that may repeat it."""
        is_probed = part.is_probed and part.dataset not in self._probed_datasets
        if is_probed and self._has_trusted:
            self._forget_acceptances()
        is_trusted = not (part.is_probed or part.dataset in self._seen_datasets)
        observed = calls._replace(run_chunk=lambda: self._state_guard.observe_lazy_variables(calls.run_chunk))
        outputs = self._state_guard.run_analysis(observed if is_probed else calls, is_trusted)
        self._has_trusted |= is_trusted
        self._seen_datasets.add(part.dataset)
        self._probed_datasets.update([part.dataset] if is_probed else [])
        if self._loader.has_used_stale_code():
            outputs = calls.repeat_call()
        has_seeded = bool(take_explicit_seeds()) or has_used_numba_generators()
        checks_numbers = part.stop - part.start > 1 and self._record_use(part.dataset, has_seeded) and not is_trusted
        checks_variables = is_probed and self._state_guard.has_lazy_variables()
        if not (checks_numbers or checks_variables):
            return outputs
        is_reusable = not writes_files and _is_self_contained(outputs)
        digests = compute_leaf_digests(outputs) if is_reusable or checks_variables else {}
        with discard_printed_text():
            if checks_numbers and may_carry_numbers(self._loader, part, calls.run_range, has_seeded):
                calls.repeat_call()
                check_seeds(self._loader, calls)
                check_stored_numbers(self._loader, part, calls.run_range)
            if checks_variables:
                self._state_guard.check_lazy_variables(calls, digests)
        return outputs if is_reusable and compute_leaf_digests(outputs) == digests else calls.repeat_call()

    def _record_use(self, dataset: str, has_seeded: bool) -> bool:
        """Return whether the last call has both left state and used random generators, in a new way for `dataset`."""
        if (dataset, True, True) in self._accepted_uses or not self._loader.has_changed_state():
            return False
        use = dataset, has_seeded, self._loader.has_drawn_numbers()
        is_new = any(use[1:]) and use not in self._accepted_uses
        self._accepted_uses.add(use)
        return is_new
