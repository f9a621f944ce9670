"""The executor's side of code shipping: a fresh analysis object for each chunk."""

import importlib
import linecache
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

from livehist.execution.module_settings import apply_settings
from livehist.execution.pickling import AnalysisUnpickler
from livehist.execution.protocol import ANALYSIS_FILE, FILES_DIRECTORY, AnalysisArtifact
from livehist.execution.random_state import find_generators, mix_seed
from livehist.execution.snapshot import LibraryObjects, Snapshot
from livehist.model.codec import decode


class _ShippedModuleFinder:
    """Finds shipped modules ahead of installed ones, and records their `names` in import order."""

    def __init__(self, directory: Path) -> None:
        self.names: dict[str, None] = {}
        self._directory = str(directory)

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        if path is not None and name.rpartition(".")[0] not in self.names:
            return None
        specification = PathFinder.find_spec(name, [self._directory] if path is None else path)
        if specification is None or (path is None and specification.origin is None and PathFinder.find_spec(name)):
            return None  # A directory of data files must not shadow an installed package.
        self.names[name] = None
        return specification

    def list_modules(self) -> dict[str, ModuleType]:
        return {name: sys.modules[name] for name in self.names if name in sys.modules}


class AnalysisLoader:
    """Loads the analysis in `code_directory` into this process, which must never load another."""

    def __init__(self, code_directory: Path, library_objects: LibraryObjects) -> None:
        self._artifact = decode((code_directory / ANALYSIS_FILE).read_bytes(), AnalysisArtifact)
        self._library_objects = library_objects
        self._finder = _ShippedModuleFinder(code_directory / FILES_DIRECTORY)
        self._snapshot: Snapshot | None = None
        self._loaded_modules: dict[str, ModuleType] = {}
        self._can_snapshot = True
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self._finder)
        for filename, lines in self._artifact.source_lines.items():
            all_lines = [lines.get(number, "\n") for number in range(1, max(lines) + 1)]
            linecache.cache[filename] = (0, None, all_lines, filename)

    def load_analysis(self) -> Any:
        """Return the analysis, with its modules, in the state that they had when first loaded."""
        # A module that the last chunk imported is not in the snapshot, and may have been modified already.
        if self._snapshot is not None and self._finder.list_modules() == self._loaded_modules:
            return self._snapshot.restore_analysis()
        self._snapshot = None
        analysis = self._import_analysis()
        self._loaded_modules = self._finder.list_modules()
        if self._can_snapshot:
            try:
                snapshot = Snapshot(analysis, self._loaded_modules, self._library_objects)
                analysis, self._snapshot = snapshot.restore_analysis(), snapshot
            except Exception as error:
                print(f"livehist: the analysis's modules are imported again for each chunk: {error}", file=sys.stderr)
                self._can_snapshot = False
                analysis = self._import_analysis()
        return analysis

    def seed_generators(self, seed: int) -> None:
        mix_seed(find_generators() if self._snapshot is None else self._snapshot.generators, seed)

    def has_unseeded_generators(self) -> bool:
        """Return whether the last chunk imported a shipped module that may have created a random generator."""
        if len(self._finder.names) == len(self._loaded_modules):
            return False
        return bool(self._finder.list_modules().keys() - self._loaded_modules.keys() and find_generators())

    def _import_analysis(self) -> Any:
        module_names = list(self._finder.list_modules())
        for name in module_names:
            del sys.modules[name]
        for name, literals in self._artifact.assigned_constants.items():
            apply_settings(importlib.import_module(name), literals)
        analysis = AnalysisUnpickler(self._artifact.pickled_analysis).load()
        for name in module_names:
            importlib.import_module(name)
        return analysis
