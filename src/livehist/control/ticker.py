"""The timer that drives a state machine."""

import asyncio
from collections.abc import Callable

from livehist import metrics
from livehist.tasks import get_time


async def call_periodically(function: Callable[[], None], interval_seconds: float) -> None:
    while True:
        function()
        due_at = get_time() + interval_seconds
        await asyncio.sleep(interval_seconds)
        metrics.TICK_DELAY_SECONDS.observe(get_time() - due_at)
