"""Merge processes in memory. They run the production `PartialTable`, and calls pass through its pickling."""

import asyncio

from livehist.merging.pool import MAX_LOSS_COUNT
from livehist.merging.table import PartialTable


class SimulatedMergeProcesses:
    """Implements `MergeProcessFactory`. Its processes crash too rarely to fail a query."""

    process_count = 3

    def __init__(self, world, host):
        self.processes = []
        self._world = world
        self._host = host

    def start_process(self, index):
        self.processes.append(SimulatedMergeProcess(self._draw_crash))
        return self.processes[-1]

    def _draw_crash(self):
        may_crash = sum(process.table is None for process in self.processes) < MAX_LOSS_COUNT - 1
        if is_drawn := may_crash and self._world.draw_fault("merge process crash"):
            self._world.disturb_hosts([self._host])
        return is_drawn


class SimulatedMergeProcess:
    def __init__(self, draw_crash):
        self.table = PartialTable()
        self._draw_crash = draw_crash

    async def call(self, request, payload):
        def serve_call():
            if self.table is None or self._draw_crash():
                self.table = None
                return None
            response, content = self.table.serve_call(request, bytearray().join(payload))
            return response, bytearray().join(content)

        if (outcome := await asyncio.get_running_loop().run_in_executor(None, serve_call)) is None:
            raise ConnectionResetError("the merge process has crashed")
        return outcome

    def is_running(self):
        return self.table is not None

    def release_partial(self, key):
        if self.table is not None:
            self.table.release_partial(key)

    def close(self):
        """Its crash has already freed everything."""
