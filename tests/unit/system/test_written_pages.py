import mmap
import os

import numpy as np
import pytest

from livehist.system import written_pages
from livehist.system.written_pages import PageWatch

PAGE_COUNT = 64


@pytest.fixture
def pages():
    array = np.frombuffer(mmap.mmap(-1, PAGE_COUNT * mmap.PAGESIZE, mmap.MAP_PRIVATE), np.uint8)
    return array.reshape(PAGE_COUNT, -1)


def watch_pages(pages):
    return PageWatch(np.array([(pages.ctypes.data, pages.ctypes.data + pages.nbytes)]))


def take_page_indexes(watch, pages):
    with watch.take_written_ranges() as ranges:
        bounds = (ranges - pages.ctypes.data) // mmap.PAGESIZE
    return sorted({index for start, stop in bounds.tolist() for index in range(start, stop)})


def test_each_overlapping_watch_gets_each_write_once(pages):
    if written_pages._open_descriptors(os.getpid()) is None:
        pytest.skip("the kernel has no asynchronous write protection")
    first = watch_pages(pages)
    pages[3, 0] = 1
    second = watch_pages(pages)
    pages[[7, 8, 63], 5] = 1
    assert pages.sum() == 4
    assert take_page_indexes(second, pages) == [7, 8, 63]
    assert take_page_indexes(first, pages) == [3, 7, 8, 63]
    assert take_page_indexes(first, pages) == take_page_indexes(second, pages) == []


def test_all_pages_count_as_written_without_userfaultfd(pages, monkeypatch):
    monkeypatch.setattr(written_pages, "_open_descriptors", lambda _: None)
    watch = watch_pages(pages)
    assert take_page_indexes(watch, pages) == take_page_indexes(watch, pages) == list(range(PAGE_COUNT))
