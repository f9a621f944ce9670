"""Selects the export format, and replaces the output file atomically."""

import os
import tempfile
from pathlib import Path

from livehist.errors import InvalidRequestError
from livehist.model.view import View

SUFFIXES = (".root", ".json", ".zip", ".png")


def _write_view(view: View, path: Path) -> None:
    # Each format imports only its own libraries; matplotlib and uproot take about a second each.
    if path.suffix == ".root":
        from livehist.export.root_file import write_root_file as write_file
    elif path.suffix == ".json":
        from livehist.export.uhi_file import write_uhi_json as write_file
    elif path.suffix == ".zip":
        from livehist.export.uhi_file import write_uhi_zip as write_file
    else:
        from livehist.export.png_file import write_png_file as write_file
    write_file(view, path)


def export_view(view: View, path: str | os.PathLike[str]) -> None:
    """Write the outputs, status and coverage of `view` as ROOT, UHI (.json, .zip) or PNG, by the suffix of `path`.

    If writing fails, an existing file at `path` is left as it was.
    """
    path = Path(path)
    if path.suffix not in SUFFIXES:
        raise InvalidRequestError(f"cannot export to {path}: the suffix must be one of {', '.join(SUFFIXES)}")
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".livehist-export-") as directory:
        temporary_path = Path(directory, path.name)
        _write_view(view, temporary_path)
        temporary_path.replace(path)
