"""Performs the merges and transfers that a worker's `OutputMachine` asks for."""

import asyncio
import logging
from collections.abc import Callable

from pyroaring import BitMap

from livehist.control.commands import Merge
from livehist.control.relay import CALL_TIMEOUT_SECONDS, perform_merge
from livehist.errors import LivehistError, NotFoundError
from livehist.model.codec import Buffer
from livehist.model.node_messages import DeliverPartial, TakePartial
from livehist.outputs.partial import Partial
from livehist.tasks import TaskSet, run_in_thread_if_large
from livehist.transport.interface import Network, Reply
from livehist.worker.output_machine import Collect, Deliver, OutputCommand, OutputMachine

DELIVERY_ATTEMPT_COUNT = 2
MERGE_POLL_SECONDS = 0.005
COLLECTION_RETRY_SECONDS = 0.1

OutputRequest = TakePartial

logger = logging.getLogger(__name__)


class OutputServer:
    """`execute_commands` is called after every input to `machine`."""

    def __init__(
        self, machine: OutputMachine, name: str, network: Network, tasks: TaskSet, execute_commands: Callable[[], None]
    ) -> None:
        self._machine = machine
        self._name = name
        self._network = network
        self._tasks = tasks
        self._execute_commands = execute_commands

    def execute_command(self, command: OutputCommand) -> None:
        match command:
            case Merge():
                self._tasks.spawn(self._merge_partials(command))
            case Deliver(merge, address):
                self._tasks.spawn(self._deliver_partial(merge, address))
            case Collect():
                self._tasks.spawn(self._collect_partial(command))

    async def handle_request(self, message: OutputRequest, payload: Buffer) -> Reply:
        return await self._hand_over_partial(message.job_id, message.chunks)

    async def _collect_partial(self, collect: Collect) -> None:
        message, partial = TakePartial(collect.job_id, collect.collection.chunks), None
        try:
            response = await self._network.call(collect.collection.address, message, timeout=CALL_TIMEOUT_SECONDS)
            partial = await run_in_thread_if_large(len(response.payload), Partial.decode, response.payload)
        except LivehistError as error:
            logger.warning(
                "collection for job %s from %s failed: %s", collect.job_id, collect.collection.address, error
            )
            await asyncio.sleep(COLLECTION_RETRY_SECONDS)
        self._machine.finish_collection(collect, partial)
        self._execute_commands()

    async def _merge_partials(self, merge: Merge) -> None:
        if (partial := await perform_merge(self._machine, merge)) is not None:
            self._machine.finish_merge(merge, partial)
        self._execute_commands()

    async def _deliver_partial(self, merge: Merge, address: str) -> None:
        """If the delivery fails, the partial is dropped, and the sub-master issues its chunks again."""
        if (partial := await perform_merge(self._machine, merge)) is not None:
            content = await run_in_thread_if_large(partial.byte_count, partial.encode)
            del partial
            message = DeliverPartial(merge.job_id, self._name)
            for _ in range(DELIVERY_ATTEMPT_COUNT):
                try:
                    await self._network.call(address, message, content, timeout=CALL_TIMEOUT_SECONDS)
                    break
                except LivehistError as error:
                    logger.info("delivery for job %s to %s failed: %s", merge.job_id, address, error)
        self._machine.finish_delivery(merge)
        self._execute_commands()

    async def _hand_over_partial(self, job_id: str, chunks: BitMap) -> Reply:
        while self._machine.has_partial(job_id, chunks):
            if (merge := self._machine.hand_over_partial(job_id)) is None:
                await asyncio.sleep(MERGE_POLL_SECONDS)
            elif (partial := await perform_merge(self._machine, merge)) is not None:
                return Reply(payload=await run_in_thread_if_large(partial.byte_count, partial.encode))
        raise NotFoundError(f"worker {self._name} has no partial of job {job_id} with the requested coverage")
