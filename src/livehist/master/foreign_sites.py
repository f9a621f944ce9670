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
    """A site counts if its sub-master or one of its workers is foreign."""

    def __init__(self) -> None:
        self._reasons_by_name = TTLCache[str, str](MAX_SITE_COUNT, SILENCE_TIMEOUT_SECONDS, get_time)
        self._deadline = get_time() + SILENCE_TIMEOUT_SECONDS
        self._has_report = False
        self._has_evidence = asyncio.Event()  # Of a foreign node, or of a worker of this cluster.

    def accept_report(self, report: Report, cluster_id: str) -> bool:
        """Return whether the sender belongs to `cluster_id`, or to no cluster yet."""
        if not self._has_report:
            self._has_report, self._deadline = True, get_time() + SILENCE_TIMEOUT_SECONDS
        if not cluster_id.startswith(report.cluster_id):
            self._record_node(report.name, f"site {report.name}", report.cluster_id, cluster_id)
            return False
        if report.foreign_worker:
            name, foreign_id = report.foreign_worker
            self._record_node(report.name, f"worker {name}", foreign_id, cluster_id)
        else:
            self._reasons_by_name.pop(report.name, None)
        if report.capacity and report.capacity.slots_by_worker:
            self._has_evidence.set()
        return True

    async def wait_for_first_worker(self) -> None:
        """Return once a worker or a foreign site has reported in this term, or any that is running would have."""
        while not self._has_evidence.is_set() and get_time() < self._deadline:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(self._deadline):
                    await self._has_evidence.wait()

    def check_absence(self) -> None:
        """Raise `UnavailableError` while any is reporting."""
        for reason in self._reasons_by_name.values():
            raise UnavailableError(reason)

    def _record_node(self, site_name: str, node: str, foreign_id: str, cluster_id: str) -> None:
        reason = (
            f"{node} belongs to cluster {foreign_id}, but the master's state directory to cluster {cluster_id}. Mount "
            f"or restore the master's state directory, and restart it. To give nodes to this cluster instead, delete "
            f"{CLUSTER_ID_FILE_NAME} in the state directory of each of those sub-masters and workers, and restart them"
        )
        if site_name not in self._reasons_by_name:
            logger.error("%s", reason)
        self._reasons_by_name[site_name] = reason
        self._has_evidence.set()
