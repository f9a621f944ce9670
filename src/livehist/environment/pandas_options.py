"""The options of pandas, which can change results. Its extension modules keep the rest of its state out of reach."""

import functools
import sys
import warnings
from collections.abc import Mapping
from typing import Any

_CONFIG_MODULE = "pandas._config.config"


def get_changed_options() -> dict[str, Any]:
    """Return the options that differ from their defaults, without importing pandas."""
    if (config := sys.modules.get(_CONFIG_MODULE)) is None:
        return {}
    return {
        key: value
        for key, option in config._registered_options.items()
        if (value := functools.reduce(dict.__getitem__, key.split("."), config._global_config)) != option.defval
    }


def set_changed_options(options: Mapping[str, Any]) -> None:
    """Set `options`, and give all others their defaults. pandas must be imported unless they have them already."""
    for key in get_changed_options().keys() | options.keys():
        config = sys.modules[_CONFIG_MODULE]
        with warnings.catch_warnings(action="ignore"):  # About deprecated options.
            config.set_option(key, options[key] if key in options else config.get_default_val(key))
