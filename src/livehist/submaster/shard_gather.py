"""The sub-master's I/O in a reduce-scatter round."""

import logging

from livehist import metrics
from livehist.errors import LivehistError, OutputError
from livehist.merging.handles import PartialHandle
from livehist.merging.interface import PartialLostError
from livehist.merging.store import ResultStore
from livehist.model.node_messages import ShardSum, ShardTree, SumShard
from livehist.outputs.shards import join_shards
from livehist.submaster.machine import SubmasterMachine
from livehist.submaster.rounds import Round
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network

logger = logging.getLogger(__name__)


async def perform_round(machine: SubmasterMachine, network: Network, results: ResultStore, round_: Round) -> None:
    """Wait for every shard, so that one aborted round identifies all unreachable workers."""
    failed_workers: set[str] = set()
    shards: list[PartialHandle] = []
    byte_counts: list[int] = []

    async def request_sum(index: int, tree: ShardTree) -> None:
        message = SumShard(round_.job_id, round_.id, index, tree.sources, round_.fetch_timeout)
        try:
            response = await network.call(tree.address, message, timeout=tree.height * round_.fetch_timeout)
            if names := response.get_message(ShardSum).failed_workers:
                failed_workers.update(names)
            else:
                byte_counts.append(len(response.payload))
                shards.append(await results.decode(round_.job_id, [response.payload], round_.partial_bytes))
        except (OutputError, PartialLostError):
            raise
        except LivehistError as error:
            logger.info("worker %s did not sum shard %d of round %s: %s", tree.name, index, round_.id, error)
            failed_workers.add(tree.name)

    try:
        await run_all(request_sum(index, tree) for index, tree in enumerate(round_.trees))
        if not failed_workers:
            partial = await results.compute(round_.job_id, join_shards, shards)
            metrics.record_delivery(sum(byte_counts), machine.finish_round(round_, partial, get_time()))
        elif machine.packetizer.abort_round(round_, failed_workers, get_time()):
            logger.warning(
                "round %s was aborted: workers %s failed or are unreachable", round_.id, sorted(failed_workers)
            )
    except PartialLostError:
        machine.packetizer.abort_round(round_, (), get_time())
    except Exception as error:  # No worker is at fault. If the outputs cannot be summed, their merge reports that.
        if not isinstance(error, LivehistError):
            logger.error("round %s raised an unexpected exception", round_.id, exc_info=error)
        logger.info("job %s continues with direct deliveries: %s", round_.job_id, error)
        machine.packetizer.disable_rounds(round_.job_id)
        machine.packetizer.abort_round(round_, (), get_time())
