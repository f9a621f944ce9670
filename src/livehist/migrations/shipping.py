"""The current names of what the pickles of stored queries refer to."""

import re

_CURRENT_NAMES = {
    ("livehist.shipping.module_changes", "ChangedValueThatCannotBePickled"): (
        "livehist.shipping.withheld_values",
        "WithheldValue",
    ),
    ("livehist.shipping.unshipped_globals", "_set_function_state"): (
        "livehist.shipping.withheld_values",
        "_set_function_state",
    ),
}


def translate_name(module_name: str, name: str) -> tuple[str, str]:
    """Pickles of format version 1 call the package `livehist.execution`."""
    module_name = re.sub(r"^livehist\.execution\.", "livehist.shipping.", module_name)
    return _CURRENT_NAMES.get((module_name, name), (module_name, name))
