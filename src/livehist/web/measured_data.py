"""Distinguishes measured data, which are drawn as points, from the samples that are stacked."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

_DATA_NAME = re.compile(r"(?i:data)(?![a-z])(.*)", re.DOTALL)
_PERIOD_SUFFIX = re.compile(r"[\W_]*((?-i:[A-Z])?|obs(erved)?|(run|era|period).*|.*\d\d.*)", re.IGNORECASE)
_BACKGROUND_WORD = re.compile(
    r"driven|fake|qcd|multijet|bkg|background|estimat|embed|non.?prompt|template|side.?band|mis.?id|flip|minus|predict"
    r"|^[\W_]*abcd(?![a-z])|anti.?(iso|id)|simulat|(?<![a-z])(dd|mc|sim|bg)(?![a-z])",
    re.IGNORECASE,
)


class DataClassifier:
    """Classifies the series of one plot, which combines `datasets` and has `sample_labels` on its sample axis."""

    def __init__(
        self,
        metadata_by_dataset: Mapping[str, Mapping[str, Any]],
        datasets: Iterable[str],
        sample_labels: Sequence[str],
    ) -> None:
        self._metadata_by_dataset = metadata_by_dataset
        self._data_datasets = self.select_data_labels(datasets)
        self._data_samples = self.select_data_labels(sample_labels)

    def is_data(self, dataset: str | None, sample_label: str = "") -> bool:
        """A sample axis with a data category overrides `dataset`, because measured events also fill backgrounds."""
        if sample_label and self._data_samples:
            return sample_label in self._data_samples
        return dataset in self._data_datasets

    def select_data_labels(self, labels: Iterable[str]) -> set[str]:
        """Return those of `labels` that name measured data, by the metadata `is_data` or else by their form.

        `data`, `data_obs` and `data_2018` do, and `data_driven_qcd` does not. A name with any other suffix does if it
        is that of a data set, or if `labels` has none of the first kind.
        """
        certain_labels, possible_labels = set[str](), set[str]()
        for label in labels:
            if (is_data := self._metadata_by_dataset.get(label, {}).get("is_data")) is not None:
                certain_labels.update([label] if is_data else [])
            elif (match := _DATA_NAME.fullmatch(label)) and not _BACKGROUND_WORD.search(match[1]):
                is_certain = label in self._metadata_by_dataset or _PERIOD_SUFFIX.fullmatch(match[1])
                (certain_labels if is_certain else possible_labels).add(label)
        return certain_labels or possible_labels
