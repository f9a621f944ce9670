"""Export to the JSON and ZIP containers of UHI, which hold only named histograms."""

import math
import zipfile
from pathlib import Path
from typing import Any

import numpy as np
import uhi.io.json
import uhi.io.zip

from livehist.export.contents import (
    METADATA_DIRECTORY,
    build_category_histogram,
    encode_json,
    format_json,
    is_histogram,
    iter_named_outputs,
    lacks_variances,
    summarize_view,
)
from livehist.model.view import View
from livehist.outputs.conversion.histograms import get_edges


def _serialize_histogram(histogram: Any, summary: dict[str, Any]) -> Any:
    serialized = histogram._to_uhi_()
    serialized.setdefault("metadata", {}).update(summary)
    for axis, serialized_axis in zip(histogram.axes, serialized["axes"], strict=True):
        if "edges" in serialized_axis:
            serialized_axis["edges"] = get_edges(axis)
    if histogram.kind == "MEAN":  # A bin with one entry has the variance 0/0, which would be read back as a NaN sum.
        storage = serialized["storage"]
        is_undefined = np.isfinite(storage["values"]) & ~np.isfinite(storage["variances"])
        storage["variances"] = np.where(is_undefined, 0.0, storage["variances"])
    if lacks_variances(histogram):  # UHI has no such field, but boost-histogram reads this key.
        serialized["metadata"]["_variance_known"] = False
    for metadata in (owner.get("metadata", {}) for owner in (serialized, *serialized["axes"])):
        for key, value in metadata.items():
            is_scalar = isinstance(value, str | int) or (isinstance(value, float) and math.isfinite(value))
            metadata[key] = value if is_scalar else format_json(value)
    return serialized


def _serialize_view(view: View) -> dict[str, Any]:
    """The histogram of covered events per data set carries the ranges and the other outputs as metadata."""
    outputs = dict(iter_named_outputs(view.outputs))
    histograms = {name: value for name, value in outputs.items() if is_histogram(value)}
    coverage = build_category_histogram({name: counts[0] for name, counts in view.event_counts_by_dataset.items()})
    coverage.coverage = [event_range._asdict() for event_range in view.coverage]
    coverage.missing = [event_range._asdict() for event_range in view.missing]
    coverage.skipped_files = view.info.skipped_files
    if view.info.is_mixed:
        coverage.coverage_by_version = view.coverage_by_version
    coverage.other_outputs = {name: value for name, value in outputs.items() if name not in histograms}
    histograms[f"{METADATA_DIRECTORY}/coverage"] = coverage
    summary = {f"livehist_{key}": item for key, item in summarize_view(view).items()}
    return {name: _serialize_histogram(histogram, summary) for name, histogram in histograms.items()}


def write_uhi_json(view: View, path: Path) -> None:
    path.write_text(encode_json(_serialize_view(view), uhi.io.json.default), encoding="utf-8")


def write_uhi_zip(view: View, path: Path) -> None:
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for name, histogram in _serialize_view(view).items():
            uhi.io.zip.write(archive, name, histogram)
