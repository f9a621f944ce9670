# A configuration with attribute access failed the submission

**Found by** an independent model that tested analysis code: `KeyError: __qualname__` for `__getattr__ = dict.__getitem__`, a regression from 188a457.

**Cause.** `getattr(value, "__qualname__", "")` ran the `__getattr__` of the user. One that creates items added `__qualname__` to the configuration. An instance
that wraps a dict also failed to unpickle, since pickle asks the empty instance for `__setstate__`.

**Fix.** Those lookups bypass `__getattr__`, and such instances get their attributes by a function (`shipping/instance_attributes.py`).

**Test.** `tests/unit/test_attribute_dictionaries.py`. munch, easydict, addict, python-box and omegaconf were also tried, in a module and in a script.
