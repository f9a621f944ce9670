"""coffea's `PackedSelection.add`, whose masked assignment is mispredicted for every other event."""

from contextlib import ExitStack
from typing import Any

import numpy as np

from livehist.environment.library_patches import check_supported, is_patching_enabled, patch_attributes


def _add_selection(self: Any, name: str, selection: Any, fill_value: bool) -> None:
    check_supported(0 < len(self._names) < self.maxitems and type(self._data) is type(selection) is np.ndarray)
    check_supported(selection.dtype == np.bool_ and selection.shape == self._data.shape)
    self._data |= selection * self._dtype.type(1 << len(self._names))
    self._names.append(name)


def install_fast_selections() -> ExitStack:
    from coffea.analysis_tools import PackedSelection  # coffea is optional, and slow to import.

    paths: dict[Any, Any] = {(PackedSelection, "_PackedSelection__add_eager"): _add_selection}
    return patch_attributes(paths if is_patching_enabled("coffea") else {})
