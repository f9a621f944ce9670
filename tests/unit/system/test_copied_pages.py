import mmap
import os
import signal

import numpy as np

from livehist.system.copied_pages import copy_pages, list_copied_pages


def test_copied_pages_of_a_fork_are_listed_and_keep_their_content():
    memory = mmap.mmap(-1, 8 * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    memory.write(content := os.urandom(len(memory)))
    pages = np.frombuffer(memory, np.uint8).ctypes.data // mmap.PAGESIZE + np.arange(8)
    read_descriptor, write_descriptor = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            copy_pages(pages[[1, 2, 5]], is_interrupted=lambda: False)
            copy_pages(pages[[7]], is_interrupted=lambda: True)
            copy_pages(np.array([1]), is_interrupted=lambda: False)  # It is not mapped.
            os.write(write_descriptor, bytes([memory[:] == content]))
            signal.pause()
        finally:
            os._exit(1)
    os.close(write_descriptor)
    try:
        assert os.read(read_descriptor, 1) == b"\1"
        assert np.intersect1d(list_copied_pages(pid, os.getpid()), pages).tolist() == pages[[1, 2, 5]].tolist()
    finally:
        os.close(read_descriptor)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
