"""The executor's import hook, which finds shipped modules and reports each import."""

import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType

from livehist.shipping.local_modules import is_local_path
from livehist.shipping.set_literals import SetLayout, write_module_layouts


class ImportHook:
    """Finds the modules in `directory` ahead of installed ones.

    Each outermost import of a source file in the main thread runs inside the context `observe_import(name)`.
    `local_package_names` are the packages that are neither shipped nor installed: an analysis can extend `sys.path`.
    `layouts` is from `read_module_layouts`.
    """

    def __init__(
        self,
        directory: Path,
        observe_import: Callable[[str], AbstractContextManager[None]],
        layouts: Mapping[str, list[SetLayout]],
    ) -> None:
        self.shipped_names: dict[str, None] = {}
        self.local_package_names: set[str] = set()
        self._directory = str(directory)
        self._observe_import = observe_import
        self._layouts = layouts
        self._is_importing = False
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        specification = self._find_shipped_module(name, path) or PathFinder.find_spec(name, path)
        if specification is None:
            Path(self._directory, f"{name.replace('.', '/')}.py").exists()  # Refused if the client has this module.
        origin = None if specification is None or name in self.shipped_names else specification.origin
        if origin is not None and is_local_path(name, origin):
            self.local_package_names.add(name.partition(".")[0])
        is_observed = not self._is_importing and threading.current_thread() is threading.main_thread()
        if is_observed and specification is not None and type(loader := specification.loader) is SourceFileLoader:
            vars(loader)["exec_module"] = lambda module: self._execute_module(loader, module)
        return specification

    def list_shipped_modules(self) -> dict[str, ModuleType]:
        return {name: sys.modules[name] for name in self.shipped_names if name in sys.modules}

    def _find_shipped_module(self, name: str, path: Sequence[str] | None) -> ModuleSpec | None:
        if path is not None and name.rpartition(".")[0] not in self.shipped_names:
            return None
        specification = PathFinder.find_spec(name, [self._directory] if path is None else path)
        if specification is None or (path is None and specification.origin is None and PathFinder.find_spec(name)):
            return None  # A directory of data files must not shadow an installed package.
        self.shipped_names[name] = None
        if name in self._layouts and type(loader := specification.loader) is SourceFileLoader:
            vars(loader)["get_code"] = lambda _: self._load_code(loader)
        return specification

    def _load_code(self, loader: SourceFileLoader) -> CodeType | None:
        del vars(loader)["get_code"]
        if (code := loader.get_code(loader.name)) is not None:
            write_module_layouts(code, self._layouts[loader.name])
        return code

    def _execute_module(self, loader: SourceFileLoader, module: ModuleType) -> None:
        del vars(loader)["exec_module"]
        was_importing, self._is_importing = self._is_importing, True
        try:
            with self._observe_import(loader.name):
                loader.exec_module(module)
                # The import system binds a submodule only after this returns, which would look like a chunk's change.
                parent_name, _, child_name = loader.name.rpartition(".")
                if parent_name in sys.modules:
                    setattr(sys.modules[parent_name], child_name, sys.modules.get(loader.name, module))
        finally:
            self._is_importing = was_importing
