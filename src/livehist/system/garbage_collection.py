"""Control of Python's cyclic garbage collector."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Code that allocates many objects and frees few would have each collection traverse them in vain."""
    if was_enabled := gc.isenabled():  # Otherwise another thread may enable it before this one would disable it.
        gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()
