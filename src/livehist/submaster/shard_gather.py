"""The sub-master's I/O in a reduce-scatter round."""

import asyncio
import functools
import logging
from collections.abc import Callable

from livehist import metrics
from livehist.errors import LivehistError
from livehist.merging.handles import EncodedPartial, IncompletePartial, PartialHandle
from livehist.merging.interface import PartialLostError
from livehist.merging.shard_transfer import ShardError, call_source, fetch_shard, wrap_shard_errors
from livehist.merging.store import ResultStore, wait_until_complete
from livehist.model.node_messages import ShardTree, SumShard
from livehist.outputs.shards import join_shards
from livehist.submaster.machine import SubmasterMachine
from livehist.submaster.rounds import Round
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network

logger = logging.getLogger(__name__)


async def perform_round(
    machine: SubmasterMachine,
    network: Network,
    results: ResultStore,
    round_: Round,
    announce: Callable[[PartialHandle, asyncio.Future[bool]], None],
) -> None:
    """`announce` gets a sum whose later parts are on their way, and whether it is eventually accepted."""
    sums: list[EncodedPartial] = []
    verdict: asyncio.Future[bool] = asyncio.Future()

    async def request_sum(index: int, tree: ShardTree) -> PartialHandle | ShardError:
        request = SumShard(round_.job_id, round_.id, index, tree.sources, round_.fetch_timeout)
        call_root = functools.partial(call_source, network, tree, timeout=round_.fetch_timeout)
        try:
            sums.append(shard := await fetch_shard(tree.name, request, call_root))
            logger.debug("round %s: received the sum of shard %d from %s", round_.id, index, tree.name)
            with wrap_shard_errors(tree.name, round_.id):
                return await results.open_partial(round_.job_id, shard, round_.partial_bytes)
        except ShardError as error:  # The other shards are awaited, so that one round identifies all such workers.
            return error

    logger.debug("round %s of job %s has %d members", round_.id, round_.job_id, len(round_.chunks_by_member))
    try:
        outcomes = await run_all(request_sum(index, tree) for index, tree in enumerate(round_.trees))
        if names := [name for item in outcomes if isinstance(item, ShardError) for name in item.workers]:
            raise ShardError(sorted(set(names)))
        shards = [item for item in outcomes if not isinstance(item, ShardError)]
        if isinstance(partial := await results.compute(round_.job_id, join_shards, shards), IncompletePartial):
            announce(partial, verdict)
            await wait_until_complete(partial)
        byte_count = sum(shard.estimate_bytes() for shard in sums)
        verdict.set_result(machine.finish_round(round_, partial, get_time()))
        logger.debug("round %s has ended", round_.id)
        metrics.record_delivery(byte_count, verdict.result())
    except ShardError as error:
        if machine.packetizer.abort_round(round_, error.workers, get_time()):
            logger.warning("round %s was aborted: workers %s failed or are unreachable", round_.id, error.workers)
    except PartialLostError:
        machine.packetizer.abort_round(round_, (), get_time())
    except Exception as error:  # No worker is at fault. If the outputs cannot be summed, their merge reports that.
        if not isinstance(error, LivehistError):
            logger.error("round %s raised an unexpected exception", round_.id, exc_info=error)
        logger.info("job %s continues with direct deliveries: %s", round_.job_id, error)
        machine.packetizer.disable_rounds(round_.job_id)
        machine.packetizer.abort_round(round_, (), get_time())
    finally:
        for shard in sums:
            shard.parts.fail(PartialLostError(f"round {round_.id} has ended"))
        if not verdict.done():
            verdict.set_result(False)
