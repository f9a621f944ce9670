"""The sub-master's I/O in a reduce-scatter round."""

import logging

from livehist import metrics
from livehist.errors import LivehistError, OutputError
from livehist.model.node_messages import ShardSum, SumShard
from livehist.outputs.partial import Partial
from livehist.outputs.shards import join_shards
from livehist.submaster.machine import SubmasterMachine
from livehist.submaster.rounds import Round
from livehist.tasks import get_time, run_all, run_in_thread_if_large
from livehist.transport.interface import Network

logger = logging.getLogger(__name__)


async def perform_round(machine: SubmasterMachine, network: Network, round_: Round) -> None:
    """Wait for every member, so that one aborted round identifies all that are unreachable."""
    failed_members: set[str] = set()
    shards: list[Partial] = []
    byte_counts: list[int] = []

    async def request_sum(index: int, name: str) -> None:
        message = SumShard(round_.job_id, round_.id, index, round_.address_by_member, round_.fetch_timeout)
        try:
            response = await network.call(round_.address_by_member[name], message, timeout=2 * round_.fetch_timeout)
            if missing_members := response.get_message(ShardSum).missing_members:
                failed_members.update(missing_members)
            else:
                byte_counts.append(len(response.payload))
                shards.append(await run_in_thread_if_large(len(response.payload), Partial.decode, response.payload))
        except OutputError:
            raise
        except LivehistError as error:
            logger.info("worker %s did not sum shard %d of round %s: %s", name, index, round_.id, error)
            failed_members.add(name)

    try:
        await run_all(request_sum(index, name) for index, name in enumerate(round_.address_by_member))
        if not failed_members:
            partial = await run_in_thread_if_large(sum(byte_counts), join_shards, shards)
            metrics.record_delivery(sum(byte_counts), machine.finish_round(round_, partial, get_time()))
        elif machine.packetizer.abort_round(round_, failed_members, get_time()):
            logger.warning(
                "round %s was aborted: workers %s failed or are unreachable", round_.id, sorted(failed_members)
            )
    except LivehistError as error:  # No worker is at fault. If the outputs do not match, their merge reports that.
        logger.info("job %s continues with direct deliveries: %s", round_.job_id, error)
        machine.packetizer.disable_rounds(round_.job_id)
        machine.packetizer.abort_round(round_, (), get_time())
