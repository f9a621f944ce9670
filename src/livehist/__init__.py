"""Interactive analysis of ROOT files at several sites, with live histograms and exact coverage."""

import importlib
from typing import Any

from livehist.shipping.import_times import record_import_times

record_import_times()

# Names are imported on first use, so that a daemon or a CLI command loads only the libraries that it needs.
_MODULE_BY_NAME = {
    "Client": "livehist.client.client",
    "connect": "livehist.client.client",
    "Query": "livehist.client.query",
    "LocalCluster": "livehist.deploy.local_cluster",
    "run_local": "livehist.local.run",
    "jit": "livehist.compiled.decorator",
    "cached": "livehist.cached_steps.decorator",
    "FourVector": "livehist.compiled.four_vectors",
    "show": "livehist.web.widget",
    "fill_variations": "livehist.outputs.fills.variations",
    "sum_runs": "livehist.events.run_sums",
    "Column": "livehist.outputs.column",
    "Max": "livehist.outputs.extrema",
    "Min": "livehist.outputs.extrema",
    "TopK": "livehist.outputs.extrema",
    "Snapshot": "livehist.outputs.derived",
    "Friend": "livehist.outputs.derived",
    "EntryList": "livehist.outputs.derived",
    "export_view": "livehist.export.files",
    "EventRange": "livehist.model.view",
    "MissingRange": "livehist.model.view",
    "View": "livehist.model.view",
    "AuthenticationError": "livehist.errors",
    "DiskFullError": "livehist.errors",
    "IncompleteResultError": "livehist.errors",
    "InvalidRequestError": "livehist.errors",
    "LivehistError": "livehist.errors",
    "NotFoundError": "livehist.errors",
    "QueryCancelledError": "livehist.errors",
    "QueryFailedError": "livehist.errors",
    "RegistrationError": "livehist.errors",
    "RequirementsError": "livehist.errors",
    "UnavailableError": "livehist.errors",
    "UnknownOutcomeError": "livehist.errors",
    "VersionMismatchError": "livehist.errors",
}

__all__ = sorted(_MODULE_BY_NAME)


def __getattr__(name: str) -> Any:
    if name in ("coffea", "errors"):
        return importlib.import_module(f"livehist.{name}")
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module 'livehist' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULE_BY_NAME[name]), name)


def __dir__() -> list[str]:
    return __all__
