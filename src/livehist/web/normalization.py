"""The factors cross section x luminosity / sum of weights that a page applies to simulated data sets."""

import contextlib
import math
import re
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from livehist.web.protocol import Normalization

MAX_SOURCE_COUNT = 200
_CROSS_SECTION_KEY = re.compile(r"xs(ec(tion)?)?(_?pb)?|(cross|x)[-_ ]?sec(tion)?(_?pb)?", re.IGNORECASE)
_LUMINOSITY_KEY = re.compile(r"(int(egrated)?_?)?lumi(nosity)?(_?pb)?", re.IGNORECASE)
_SUM_KEY = re.compile(r".*(sum[-_ ]?(of)?[-_ ]?(gen)?[-_ ]?w(eights?|gts?)?|weight[-_ ]?sum)( / value)?", re.IGNORECASE)
_METADATA_PREFIX = "metadata: "

Path = tuple[str | int, ...]


def _read_number(value: Any) -> float | None:
    """Frameworks' filesets often have numbers as strings."""
    with contextlib.suppress(TypeError, ValueError, OverflowError):
        if not isinstance(value, bool) and math.isfinite(number := float(value)):
            return number
    return None


def _find_number(metadata: Mapping[str, Any], pattern: re.Pattern[str]) -> float | None:
    return next((_read_number(value) for key, value in metadata.items() if pattern.fullmatch(str(key))), None)


class Normalizer:
    """`paths_by_source` has, by the title of each number among the outputs, its path for each data set."""

    def __init__(
        self,
        metadata_by_dataset: Mapping[str, Mapping[str, Any]],
        data_datasets: Collection[str],
        paths_by_source: Mapping[str, Mapping[str, Path]],
    ) -> None:
        self._metadata_by_dataset = metadata_by_dataset
        self._simulated = {name: item for name, item in metadata_by_dataset.items() if name not in data_datasets}
        self._paths_by_source = paths_by_source
        keys = (key for item in self._simulated.values() for key, value in item.items() if _read_number(value))
        sources = [*paths_by_source, *(f"{_METADATA_PREFIX}{key}" for key in dict.fromkeys(keys))]
        self._sources = sorted(sources, key=lambda source: not _SUM_KEY.fullmatch(source))[:MAX_SOURCE_COUNT]

    def describe_inputs(self) -> dict[str, Any]:
        """Return the choices for the page's form, and the values that apply where the user gives none."""
        default = self._fill_defaults(Normalization())
        return {"sources": self._sources, "defaults": default, "datasets": list(self._simulated)}

    def list_paths(self, settings: Normalization) -> Iterable[Path]:
        """Return the outputs that `compute_factors` needs."""
        return self._paths_by_source.get(self._fill_defaults(settings).source or "", {}).values()

    def compute_factors(
        self, settings: Normalization, estimates: Mapping[Path, Any]
    ) -> dict[str, tuple[float | None, float | None]]:
        """Return the sum of weights and the factor of each simulated data set. `estimates` are for whole data sets."""
        settings, factors = self._fill_defaults(settings), dict[str, tuple[float | None, float | None]]()
        source = settings.source or ""
        for name, metadata in self._simulated.items():
            if (path := self._paths_by_source.get(source, {}).get(name)) is not None:
                weight_sum = _read_number(estimates.get(path))
            else:
                weight_sum = _read_number(metadata.get(source.removeprefix(_METADATA_PREFIX)))
            cross_section, luminosity = settings.cross_sections.get(name), settings.luminosity
            if weight_sum and cross_section is not None and luminosity is not None:
                factors[name] = weight_sum, _read_number(cross_section * luminosity / weight_sum)
            else:
                factors[name] = weight_sum, None
        return factors

    def _fill_defaults(self, settings: Normalization) -> Normalization:
        """Data sets that state different luminosities, as for several years, give no default."""
        luminosities = {_find_number(item, _LUMINOSITY_KEY) for item in self._metadata_by_dataset.values()} - {None}
        cross_sections = {name: _find_number(item, _CROSS_SECTION_KEY) for name, item in self._simulated.items()}
        return Normalization(
            luminosities.pop() if settings.luminosity is None and len(luminosities) == 1 else settings.luminosity,
            settings.source or next(filter(_SUM_KEY.fullmatch, self._sources), None),
            {name: value for name, value in cross_sections.items() if value is not None} | settings.cross_sections,
        )
