"""Decides whether a leader resigns because clients reach only the other masters."""

import math

from livehist.errors import AuthenticationError, NotLeaderError
from livehist.master.peers import ISOLATION_TIMEOUT_SECONDS
from livehist.master.tokens import TokenTable
from livehist.tasks import get_time

RESIGNATION_INTERVAL_SECONDS = 300.0  # A client may reach no master that can lead.


class ClientContact:
    """One client's faulty route ends no term while the leader serves another."""

    def __init__(self) -> None:
        self._first_report_at = math.inf  # Since the last request of any client.
        self._last_report_at = self._resigned_at = -math.inf

    def record_request(self) -> None:
        self._first_report_at = math.inf

    async def check_report(self, tokens: TokenTable, token: str) -> None:
        """Raise `NotLeaderError` once reports have arrived for `ISOLATION_TIMEOUT_SECONDS`, but no request."""
        try:
            await tokens.authenticate_user(token)
        except AuthenticationError:
            return
        now = get_time()
        is_continuous = now - self._last_report_at < ISOLATION_TIMEOUT_SECONDS
        self._first_report_at, self._last_report_at = min(self._first_report_at, now) if is_continuous else now, now
        may_resign = now - self._resigned_at >= RESIGNATION_INTERVAL_SECONDS
        if may_resign and now - self._first_report_at >= ISOLATION_TIMEOUT_SECONDS:
            self._resigned_at = now
            raise NotLeaderError(f"for {ISOLATION_TIMEOUT_SECONDS:g} s, clients have reached only other masters")
