import asyncio
import os
import threading

from livehist.master.queries.view_threads import run_in_view_thread
from livehist.tasks import MIN_BULK_BYTES


def test_large_view_is_built_in_a_thread_with_the_priority_of_the_event_loop():
    assert asyncio.run(run_in_view_thread(MIN_BULK_BYTES, threading.get_ident)) != threading.get_ident()
    assert asyncio.run(run_in_view_thread(MIN_BULK_BYTES, os.nice, 0)) == os.nice(0)
