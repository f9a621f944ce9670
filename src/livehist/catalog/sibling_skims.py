"""Finds the skims that a rerun omits for only some of its inputs. The cluster and `run_local` share this.

Data sets are siblings if one query has written both. Nothing here depends on their names.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple


class StoredDataset(NamedTuple):
    """`query_ids` are those of the queries that wrote this version, or an earlier one with a remaining sibling."""

    name: str
    query_ids: frozenset[str]
    source_names: Collection[str]
    is_skim: bool


class Siblings:
    """Compares a user's `datasets` with a query that has processed `input_names` and writes `written_names`."""

    def __init__(
        self, datasets: Iterable[StoredDataset], written_names: Collection[str], input_names: Iterable[str]
    ) -> None:
        self._datasets = {dataset.name: dataset for dataset in datasets}
        self._written_names = written_names
        self._input_names = set(input_names)
        self._replaced_ids: set[str] = set()
        self._unprocessed_ids: set[str] = set()
        for dataset in self._datasets.values():
            if dataset.name in written_names:
                self._replaced_ids |= dataset.query_ids
            elif not self._input_names.issuperset(dataset.source_names):
                self._unprocessed_ids |= dataset.query_ids

    def has_replaced_sibling(self, name: str) -> bool:
        return not self._replaced_ids.isdisjoint(self._datasets[name].query_ids)

    def list_inherited_ids(self, name: str) -> tuple[str, ...]:
        """Return the IDs that link the new version of `name` to the data sets of inputs that the query lacks."""
        return tuple(sorted(self._datasets[name].query_ids & self._unprocessed_ids)) if name in self._datasets else ()

    def list_omitted_names(self, written_counts: Counter[str]) -> set[str]:
        """Return the unwritten skims of each input that both omits more of one query's and writes fewer than another.

        An output that was removed from the analysis is absent for every input alike. `written_counts` has the number
        of skims that the query writes for each input.
        """
        skims_by_query = defaultdict[str, list[StoredDataset]](list)
        for dataset in self._datasets.values():
            for query_id in dataset.query_ids if dataset.is_skim else ():
                skims_by_query[query_id].append(dataset)
        groups = skims_by_query.values()
        return {name for skims in groups for name in self._list_surplus_omissions(skims, written_counts)}

    def _list_surplus_omissions(self, skims: list[StoredDataset], written_counts: Counter[str]) -> list[str]:
        omitted = [skim for skim in skims if skim.name not in self._written_names]
        counts = Counter(name for skim in omitted for name in skim.source_names)
        writers = {name for skim in skims if skim.name in self._written_names for name in skim.source_names}
        count_pairs = {(counts[name], written_counts[name]) for name in writers & self._input_names}
        surplus_inputs = {
            name
            for name in self._input_names.intersection(counts)
            if any(counts[name] > pair[0] and written_counts[name] < pair[1] for pair in count_pairs)
        }
        return [skim.name for skim in omitted if surplus_inputs.issuperset(skim.source_names)]
