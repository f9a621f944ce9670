"""Reduces a view of any size to a few hundred bytes, plus its ranges."""

from collections.abc import Mapping

import numpy as np
import uproot
import xxhash

from tests.history.records import encode_ranges, parse_file_name

MAX_REASON_COUNT = 3


def _iter_buffers(value):
    if isinstance(value, Mapping):
        for key in sorted(value):
            yield key.encode()
            yield from _iter_buffers(value[key])
    else:
        yield np.ascontiguousarray(value.view(flow=True) if hasattr(value, "axes") else value).view(np.uint8)


def compute_digest(value):
    """Return a hash of the keys of `value`, and of every bit of its numbers, arrays and histograms."""
    digest = xxhash.xxh3_128()
    for buffer in _iter_buffers(value):
        digest.update(buffer)
    return digest.hexdigest()


def summarize_skim(paths):
    events = [np.empty(0, np.uint64)]
    for path in paths:
        with uproot.open(path) as file:
            events.append(file["Events"]["event"].array().to_numpy())
    return {"row_count": sum(map(len, events)), "digest": compute_digest(np.concatenate(events))}


def summarize_info(info):
    return {
        "query_id": info.id,
        "sequence": info.sequence,
        "status": str(info.status),
        "committed_at": info.committed_at,
        "event_count": info.event_count,
        "total_event_count": info.total_event_count,
        "failure": info.error,
    }


def summarize_view(view):
    outputs = {key: getattr(value, "row_count", value) for key, value in view.outputs.items()}
    summary = summarize_info(view.info)
    if list(outputs) == ["signature"] and len(view.dataset_sizes) == 1:
        summary["scaled_event_count"] = view.scaled_outputs["signature"]["event_count"]
    return summary | {
        "coverage": encode_ranges(view.coverage),
        "missing": encode_ranges(view.missing),
        "event_counts_by_dataset": view.event_counts_by_dataset,
        "event_count_by_site": view.info.event_count_by_site,
        "reasons": sorted({item.reason for item in view.missing})[:MAX_REASON_COUNT],
        "digests": {key: compute_digest(value) for key, value in outputs.items()},
        "splits": [(parse_file_name(split.file)[1], split.entry) for split in view.splits],
    }
