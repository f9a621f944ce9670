"""Applies to a slice's histograms the factors that a view does not: those of processes, and the normalization."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from livehist.web.plots import Plot, PlotCatalog
from livehist.web.processes import ProcessScaler
from livehist.web.selection import MemberSelection

OutputsByPath = dict[tuple[str | int, ...], Any]


class Scaling(NamedTuple):
    """`processes` is None for a view of whole data sets. `factors` is None unless the page normalizes.

    It then has each simulated data set, with None if an input is missing.
    """

    catalog: PlotCatalog
    processes: ProcessScaler | None
    factors: Mapping[str, float | None] | None

    def scale_parts(
        self, plot: Plot, parts: Sequence[MemberSelection], outputs: OutputsByPath, estimates: OutputsByPath
    ) -> tuple[OutputsByPath, OutputsByPath, dict[str, list[str]]]:
        """Return the `outputs` and `estimates` of `parts`, and the samples that the caption must name."""
        uneven, unnormalized = set[str](), set[str]()
        part_by_path = {part.member.path: part for part in parts}
        estimates = {path: estimates[path] for path in part_by_path if path in estimates}
        for path, part in part_by_path.items():
            if path not in estimates and (factors := self._find_process_factors(plot, part, outputs[path], uneven)):
                estimates[path] = part.scale_samples(outputs[path], factors)
        if self.factors is not None:
            factors_by_path = {
                path: list(self._iter_normalizations(part, outputs[path], unnormalized))
                for path, part in part_by_path.items()
            }
            if not unnormalized:  # The ratio of a plot that is normalized in part would mislead.
                outputs, estimates = (
                    {
                        path: part.scale_samples(items[path], factors_by_path[path])
                        for path, part in part_by_path.items()
                        if path in items
                    }
                    for items in (outputs, estimates)
                )
        return outputs, estimates, {"uneven": sorted(uneven), "unnormalized": sorted(unnormalized)}

    def _find_process_factors(
        self, plot: Plot, part: MemberSelection, histogram: Any, uneven: set[str]
    ) -> list[float] | None:
        """Return None unless each process that has entries has a factor."""
        member, factors = part.member, []
        if self.processes is None or (member.sample is None and plot.sample_axis is None):
            return None
        for index, category in enumerate(part.list_samples()):
            path = (*member.path, None, plot.sample_axis, category) if category else member.path
            if result := self.processes.find_factor(path, label := category or member.sample or ""):
                uneven.update([] if result[1] else [label])
            elif part.has_sample_entries(histogram, index):
                return None
            factors.append(result[0] if result else 1.0)
        return factors

    def _iter_normalizations(self, part: MemberSelection, histogram: Any, unnormalized: set[str]) -> Iterator[float]:
        """Yield the factor of each sample. A sum of several simulated data sets has none."""
        member, names, factors = part.member, self.catalog.dataset_names, self.factors or {}
        for index, category in enumerate(part.list_samples()):
            label = member.dataset or category or member.process or ""
            datasets = self.catalog.processes.datasets_by_label.get(label) or names & {label} or set(names)
            datasets = {label} if member.dataset and member.process else datasets
            factor = 1.0 if datasets.isdisjoint(factors) else factors[min(datasets)] if len(datasets) == 1 else None
            if factor is None and part.has_sample_entries(histogram, index):
                unnormalized.add(min(datasets) if len(datasets) == 1 else label or "the sum of the data sets")
            yield 1.0 if factor is None else factor
