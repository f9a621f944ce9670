"""Finds the dict keys and axes that group data sets by process, and scales such groups."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from livehist.model.scaling import Path
from livehist.model.view import View

MAX_FACTOR_SPREAD = 1.2  # Beyond it, a caption warns that the data sets of a process are covered unequally.
_PROCESS_METADATA_KEY = "process"


class Processes:
    """A level of the outputs is one of processes if its keys divide the data sets, and keep measured data apart.

    `sources` has a data set with each path that it has filled, which may end in a category as in `measure_yields`.
    """

    def __init__(
        self,
        sources: Iterable[tuple[Path, str]],
        metadata_by_dataset: Mapping[str, Mapping[str, Any]],
        data_datasets: Collection[str],
    ) -> None:
        self.datasets_by_label = defaultdict[str, set[str]](set)
        self._axis_labels: set[str] = set()
        self.key_labels: set[str] = set()
        levels = defaultdict[Path, defaultdict[str, set[str]]](lambda: defaultdict(set))
        for path, dataset in sources:
            for index, key in enumerate(path):
                if isinstance(key, str):
                    levels[path[:index]][key].add(dataset)
        self._label_by_dataset = {
            name: label
            for name, metadata in metadata_by_dataset.items()
            if isinstance(label := metadata.get(_PROCESS_METADATA_KEY), str)
        }
        for name, label in self._label_by_dataset.items():
            self.datasets_by_label[label].add(name)
        for prefix, datasets_by_key in levels.items():
            if all(datasets == {key} for key, datasets in datasets_by_key.items()):
                continue
            if _is_partition(datasets_by_key.values(), data_datasets) or self._matches_metadata(datasets_by_key):
                labels = self._axis_labels if None in prefix else self.key_labels
                labels.update(datasets_by_key)
                for key, datasets in datasets_by_key.items():
                    self.datasets_by_label[key] |= datasets

    def _matches_metadata(self, datasets_by_key: Mapping[str, set[str]]) -> bool:
        items = datasets_by_key.items()
        return all(self._label_by_dataset.get(name) == key for key, datasets in items for name in datasets)

    def is_axis(self, categories: Iterable[str]) -> bool:
        """Return whether any of `categories` is a process on some axis."""
        return not self._axis_labels.isdisjoint(categories)

    def get_label(self, dataset: str) -> str | None:
        """Return the process that the metadata of `dataset` names."""
        return self._label_by_dataset.get(dataset)

    def list_data_labels(self, data_datasets: set[str]) -> list[str]:
        """Omit the labels that share their data sets, since measured events also fill background estimates."""
        groups = [datasets for datasets in self.datasets_by_label.values() if datasets <= data_datasets]
        return [label for label, datasets in self.datasets_by_label.items() if groups.count(datasets) == 1]


def _is_partition(groups: Iterable[set[str]], data_datasets: Collection[str]) -> bool:
    distinct = set(map(frozenset, groups))
    are_disjoint = len(distinct) > 1 and sum(map(len, distinct)) == len(frozenset[str]().union(*distinct))
    return are_disjoint and all(len({name in data_datasets for name in group}) == 1 for group in distinct)


class ProcessScaler:
    """Scales the sum of several data sets so that its integral is the sum of their separate estimates."""

    def __init__(self, view: View) -> None:
        self._samples = view.dataset_samples
        self._yields = defaultdict[Path, dict[str, float]](dict)
        self._datasets_by_key = defaultdict[Any, set[str]](set)
        for dataset, yields in view.yields_by_dataset.items():
            for path, total in yields.items():
                self._yields[path][dataset] = abs(total) / max(1, self._samples[dataset].moment_event_count)
                for key in path[:-3] + path[-1:] if None in path else path:
                    self._datasets_by_key[key].add(dataset)
        covered = (name for name, (count, _) in view.event_counts_by_dataset.items() if count)
        self._is_measured = view.has_own_moments and all(name in view.yields_by_dataset for name in covered)

    def find_factor(self, path: Path, label: str) -> tuple[float, bool] | None:
        """Return the factor for the process `label` at `path`, and whether its data sets are covered equally."""
        if not self._is_measured or label not in self._datasets_by_key:
            return None
        yields = self._yields.get(path, {})
        if not 0 < sum(yields.values()) < math.inf or (label in self._samples and label not in yields):
            groups = [self._datasets_by_key[key] for key in path if key in self._datasets_by_key]
            datasets = set.intersection(*groups) or self._datasets_by_key[label]
            yields = dict.fromkeys(datasets | (self._samples.keys() & {label}), 1.0)  # Each event counts equally.
        weights = {name: total * self._samples[name].event_count for name, total in yields.items() if total}
        factors = [self._samples[name].factor for name in weights]
        factor = sum(map(math.prod, zip(weights.values(), factors, strict=True))) / sum(weights.values())
        return float(factor), bool(max(factors) <= MAX_FACTOR_SPREAD * min(factors))
