"""The nodes that belong to another cluster than this master's metadata, which may be empty or misplaced."""

import asyncio
import contextlib
import logging

from cachetools import TTLCache

from livehist.errors import UnavailableError
from livehist.model.control_messages import CLUSTER_ID_FILE_NAME, Report
from livehist.tasks import get_time

MAX_SITE_COUNT = 1000
SILENCE_TIMEOUT_SECONDS = 3.0

logger = logging.getLogger(__name__)


class ForeignSites:
    """Tracks the sites whose sub-master is foreign, and the foreign workers of the others."""

    def __init__(self) -> None:
        self._reasons_by_site = TTLCache[str, dict[str, str]](MAX_SITE_COUNT, SILENCE_TIMEOUT_SECONDS, get_time)
        self._deadline = get_time() + SILENCE_TIMEOUT_SECONDS
        self._has_report = False
        self._has_evidence = asyncio.Event()  # Of a foreign node, or of a worker of this cluster.

    def accept_report(self, report: Report, cluster_id: str) -> bool:
        """Return whether the sender belongs to `cluster_id`, or to no cluster yet."""
        if not self._has_report:
            self._has_report, self._deadline = True, get_time() + SILENCE_TIMEOUT_SECONDS
        ids_by_node = {f"site {report.name}": report.cluster_id}
        ids_by_node |= {f"worker {name}": worker_id for name, worker_id in report.ignored_workers.items()}
        reasons = {
            node: _describe_node(node, node_id, cluster_id)
            for node, node_id in ids_by_node.items()
            if not cluster_id.startswith(node_id)
        }
        for node in sorted(reasons.keys() - self._reasons_by_site.pop(report.name, {}).keys()):
            logger.error("%s", reasons[node])
        if reasons:
            self._reasons_by_site[report.name] = reasons
        if reasons or any(member.name for member in report.members):
            self._has_evidence.set()
        return cluster_id.startswith(report.cluster_id)

    async def wait_for_first_worker(self) -> None:
        """Return once a worker or a foreign site has reported in this term, or any that is running would have."""
        while not self._has_evidence.is_set() and get_time() < self._deadline:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(self._deadline):
                    await self._has_evidence.wait()

    def check_minority(self, own_worker_count: int) -> None:
        """Raise `UnavailableError` while foreign nodes report, unless they are fewer than `own_worker_count`."""
        reasons = {node: reason for items in self._reasons_by_site.values() for node, reason in items.items()}
        if len(reasons) >= max(1, own_worker_count):
            raise UnavailableError(min(reasons.values()))


def _describe_node(node: str, node_id: str, cluster_id: str) -> str:
    return (
        f"{node} belongs to cluster {node_id}, but the master's state directory to cluster {cluster_id}. Mount or "
        f"restore the master's state directory while it is stopped. To give nodes to this cluster instead, delete "
        f"{CLUSTER_ID_FILE_NAME} in the state directory of each of those sub-masters and workers, and restart them"
    )
