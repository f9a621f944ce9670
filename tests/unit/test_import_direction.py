"""The source layout in docs/internals/architecture.md: a package imports only from rows above its own."""

import ast
import graphlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src/livehist"


def read_row_by_package():
    page = (REPOSITORY_DIRECTORY / "docs/internals/architecture.md").read_text()
    section = page.split("## Source layout")[1].split("\n## ")[0]
    first_cells = re.findall(r"^\| (`.*?) \|", section, re.MULTILINE)
    return {name: row for row, cell in enumerate(first_cells) for name in re.findall(r"`(\w+)`", cell)}


def iter_imported_names(parent):
    """Yield the absolute name of every import, including those inside functions and those for type checking."""
    for node in ast.iter_child_nodes(parent):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{ast.unparse(node)} is a relative import"
            yield from (f"{node.module}.{alias.name}" for alias in node.names)
        else:
            yield from iter_imported_names(node)


@pytest.fixture(scope="module")
def imports_by_module():
    """The modules that each module imports. Names are tuples of their components below `livehist`."""
    paths = set(SOURCE_DIRECTORY.rglob("*.py")) - set(SOURCE_DIRECTORY.glob("__*__.py"))
    path_by_module = {path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts: path for path in paths}
    imports = {module: set() for module in path_by_module}
    for module, path in path_by_module.items():
        for name in iter_imported_names(ast.parse(path.read_text())):
            top_level, *parts = name.split(".")
            if top_level == "livehist":
                candidates = {tuple(parts), tuple(parts[:-1]), (*parts, "__init__")}
                imports[module] |= candidates & path_by_module.keys()
    return imports


def get_package(module):
    """A migration has the layer of the package whose format it reads."""
    return module[1] if module[0] == "migrations" and module[1] != "__init__" else module[0]


def test_packages_import_only_from_rows_above_their_own(imports_by_module):
    row_by_package = read_row_by_package()
    assert set(map(get_package, imports_by_module)) == row_by_package.keys()
    upward_imports = {
        (module, imported)
        for module, imports in imports_by_module.items()
        for imported in imports
        if get_package(imported) != get_package(module)
        and row_by_package[get_package(imported)] >= row_by_package[get_package(module)]
    }
    assert upward_imports == set()


def test_modules_have_no_import_cycle(imports_by_module):
    assert set(graphlib.TopologicalSorter(imports_by_module).static_order()) == imports_by_module.keys()


def test_submitting_client_does_not_import_numba():
    source = "import sys, livehist.client.client, livehist.shipping.bundle; print('numba' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", source], text=True).strip() == "False"


def test_errors_are_available_directly_after_the_import():
    names = ["DiskFullError", "InvalidRequestError", "UnavailableError", "VersionMismatchError"]
    checks = [f"assert livehist.errors.{name} is livehist.{name}" for name in names]
    subprocess.run([sys.executable, "-c", "; ".join(["import livehist", *checks])], check=True)
