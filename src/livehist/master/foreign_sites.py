"""The sub-masters that belong to another cluster than this master's metadata, which may be empty or misplaced."""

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
    def __init__(self) -> None:
        self._reasons_by_name = TTLCache[str, str](MAX_SITE_COUNT, SILENCE_TIMEOUT_SECONDS, get_time)
        self._first_report_deadline = get_time() + SILENCE_TIMEOUT_SECONDS
        self._has_report = asyncio.Event()

    def accept_report(self, report: Report, cluster_id: str) -> bool:
        """Return whether the sender belongs to `cluster_id`, or to no cluster yet."""
        self._has_report.set()
        if cluster_id.startswith(report.cluster_id):
            return True
        reason = (
            f"site {report.name} belongs to cluster {report.cluster_id}, but the master's state directory to cluster "
            f"{cluster_id}. Mount or restore the master's state directory, and restart it. To give the site to this "
            f"cluster instead, delete {CLUSTER_ID_FILE_NAME} in its sub-master's state directory, and restart that"
        )
        if report.name not in self._reasons_by_name:
            logger.error("%s", reason)
        self._reasons_by_name[report.name] = reason
        return False

    async def wait_for_first_report(self) -> None:
        """Return once a sub-master has reported in this term, or any that is running would have."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._first_report_deadline):
                await self._has_report.wait()

    def check_absence(self) -> None:
        """Raise `UnavailableError` while any is reporting."""
        for reason in self._reasons_by_name.values():
            raise UnavailableError(reason)
