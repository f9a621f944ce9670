"""Emulates a slow disk in every Python process that has this directory on its PYTHONPATH.

While a directory has a file called `bytes_per_second`, all positional reads of its files share that rate.
"""

import contextlib
import fcntl
import importlib.machinery
import os
import sys
import time

_system_pread, _system_preadv = os.pread, os.preadv


def _wait_for_disk(descriptor, size):
    directory = os.path.dirname(os.readlink(f"/proc/self/fd/{descriptor}"))
    with contextlib.suppress(FileNotFoundError), open(f"{directory}/bytes_per_second") as rate_file:
        fcntl.flock(rate_file, fcntl.LOCK_EX)
        time.sleep(size / float(rate_file.read()))


def _read_throttled(descriptor, size, offset):
    _wait_for_disk(descriptor, size)
    return _system_pread(descriptor, size, offset)


def _read_vector_throttled(descriptor, buffers, offset, flags=0):
    if not flags & os.RWF_NOWAIT:
        _wait_for_disk(descriptor, sum(map(len, buffers)))
    return _system_preadv(descriptor, buffers, offset, flags)


class _LocalReadsFinder:
    """An executor calls libc's `pread` from compiled code. Importing that here would slow every process's start."""

    @staticmethod
    def find_spec(name, path, target=None):
        if name != "livehist.events.local_reads":
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        execute_module = spec.loader.exec_module

        def execute_and_patch(module):
            def read_extents_throttled(pread, advise, descriptor, file_size, extents, *arguments):
                _wait_for_disk(descriptor, extents[:, 1].sum())
                return read_extents(pread, advise, descriptor, file_size, extents, *arguments)

            execute_module(module)
            read_extents, module._read_extents = module._read_extents, read_extents_throttled

        spec.loader.exec_module = execute_and_patch
        return spec


os.pread, os.preadv = _read_throttled, _read_vector_throttled
sys.meta_path.insert(0, _LocalReadsFinder)
