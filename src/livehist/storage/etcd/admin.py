"""Membership changes and space management of an etcd cluster. Every function can be repeated after a failure."""

import logging
from collections.abc import Collection, Sequence
from typing import Any

from livehist.errors import UnavailableError
from livehist.storage.etcd.store import EtcdGateway, confirm_quorum

logger = logging.getLogger(__name__)

_MEMBERSHIP_TIMEOUT_SECONDS = 7.0
_MAINTENANCE_TIMEOUT_SECONDS = 300.0


async def find_quorum_member(gateways: Sequence[EtcdGateway]) -> EtcdGateway:
    """Return a member that is part of a quorum. Its member list is current, which etcd 3.4 does not ensure itself."""
    failures = []
    for gateway in gateways:
        try:
            await confirm_quorum(gateway)
            return gateway
        except UnavailableError as error:
            failures.append(str(error))
    raise UnavailableError(f"the other etcd members have no quorum: {'; '.join(failures)}")


async def replace_with_learner(gateway: EtcdGateway, peer_url: str) -> set[str]:
    """Remove the member at `peer_url`, add a learner with a new ID there, and return the peer URLs of all members."""
    if member := await _find_member(gateway, peer_url):
        await _call_cluster(gateway, "remove", {"ID": member["ID"]})
    response = await _call_cluster(gateway, "add", {"peerURLs": [peer_url], "isLearner": True})
    return {url for member in response["members"] for url in member["peerURLs"]}


async def remove_learners(gateway: EtcdGateway, peer_urls: Collection[str]) -> None:
    """Remove the members at `peer_urls` that do not vote. Each of them rejoins when it returns."""
    for member in (await _call_cluster(gateway, "list", {}))["members"]:
        if member.get("isLearner") and member["peerURLs"][0] in peer_urls:
            logger.warning("removing the absent etcd learner at %s", member["peerURLs"][0])
            await _call_cluster(gateway, "remove", {"ID": member["ID"]})


async def promote_learner(gateway: EtcdGateway, peer_url: str) -> bool:
    """Make the member at `peer_url` a voter, and return whether it exists. Raises `UnavailableError` while it lags."""
    if (member := await _find_member(gateway, peer_url)) and member.get("isLearner"):
        await _call_cluster(gateway, "promote", {"ID": member["ID"]})
    return member is not None


async def reclaim_space(gateway: EtcdGateway, status: Any, quota_bytes: int) -> None:
    """Compact and defragment the member that reported `status`, then clear the NOSPACE alarms, which block writes.

    A member that is still over its quota raises its alarm again.
    """
    logger.warning("etcd has exceeded its quota of %d bytes; compacting and defragmenting", quota_bytes)
    request = {"revision": status["header"]["revision"], "physical": True}
    try:
        await gateway.call("kv/compaction", request, timeout=_MAINTENANCE_TIMEOUT_SECONDS)
    except UnavailableError as error:
        if "has been compacted" not in str(error):  # by another member
            raise
    await gateway.call("maintenance/defragment", {}, timeout=_MAINTENANCE_TIMEOUT_SECONDS)
    byte_count = int((await gateway.call("maintenance/status", {}))["dbSize"])
    if byte_count >= quota_bytes:
        raise UnavailableError(f"etcd holds {byte_count} bytes of live data; its quota is {quota_bytes} bytes")
    for alarm in (await gateway.call("maintenance/alarm", {"action": "GET"})).get("alarms", ()):
        if alarm["alarm"] == "NOSPACE":
            await gateway.call("maintenance/alarm", {"action": "DEACTIVATE", **alarm})


async def _find_member(gateway: EtcdGateway, peer_url: str) -> Any:
    members = (await _call_cluster(gateway, "list", {}))["members"]
    return next((member for member in members if peer_url in member["peerURLs"]), None)


async def _call_cluster(gateway: EtcdGateway, operation: str, request: object) -> Any:
    return await gateway.call(f"cluster/member/{operation}", request, timeout=_MEMBERSHIP_TIMEOUT_SECONDS)
