"""The sub-master's I/O in a reduce-scatter round."""

import logging

from livehist import metrics
from livehist.errors import LivehistError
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
    shards: dict[int, Partial] = {}
    byte_count, is_shardable = 0, True

    async def request_sum(index: int, name: str) -> None:
        nonlocal byte_count, is_shardable
        message = SumShard(round_.job_id, round_.id, index, round_.address_by_member, round_.fetch_timeout)
        try:
            response = await network.call(round_.address_by_member[name], message, timeout=2 * round_.fetch_timeout)
            if (shard_sum := response.get_message(ShardSum)).has_oversized_shard:
                is_shardable = False
            elif shard_sum.missing_members:
                failed_members.update(shard_sum.missing_members)
            else:
                byte_count += len(response.payload)
                shards[index] = await run_in_thread_if_large(len(response.payload), Partial.decode, response.payload)
        except LivehistError as error:
            logger.info("worker %s did not sum shard %d of round %s: %s", name, index, round_.id, error)
            failed_members.add(name)

    await run_all(request_sum(index, name) for index, name in enumerate(round_.address_by_member))
    if not is_shardable:
        machine.packetizer.disable_rounds(round_.job_id)
        machine.packetizer.abort_round(round_, (), get_time())
        return
    if not failed_members:
        try:
            partial = await run_in_thread_if_large(byte_count, join_shards, [shards[index] for index in sorted(shards)])
        except LivehistError as error:  # Direct deliveries then report the cause to the user.
            logger.info("the shards of round %s do not match: %s", round_.id, error)
            failed_members.update(round_.address_by_member)
        else:
            metrics.record_delivery(byte_count, machine.finish_round(round_, partial, get_time()))
            return
    if machine.packetizer.abort_round(round_, failed_members, get_time()):
        logger.warning("round %s was aborted: workers %s failed or are unreachable", round_.id, sorted(failed_members))
