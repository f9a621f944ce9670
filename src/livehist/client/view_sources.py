"""Chooses the master that sends a view's content, by how long each has taken. See journal/view-mirrors.md."""

import random
import time

from msgspec.structs import replace

from livehist.client.connection import LeaderConnection
from livehist.errors import NotFoundError, UnavailableError
from livehist.model.client_messages import GetMirroredView, GetView, ViewHeader
from livehist.transport.interface import Response

MAX_FAST_SECONDS = 0.5  # A client keeps a source that is this fast.
UNTRIED_SECONDS = 1.0
FAILURE_SECONDS = 60.0


class ViewSources:
    """The leader's address is the empty string."""

    def __init__(self, connection: LeaderConnection) -> None:
        self._connection = connection
        self._random = random.Random()
        self._seconds_by_address: dict[str, float] = {}
        self._address = ""

    def request_view(self, request: GetView, deadline: float) -> Response:
        """Return the leader's response with its content, from whichever master has sent that."""
        address = self._choose_address()
        while True:
            started_at, request = time.monotonic(), replace(request, mirror_address=address)
            response = self._connection.call(request, wait_seconds=request.wait_seconds, deadline=deadline)
            if not isinstance(header := response.message, ViewHeader):
                return response
            if header.mirror_key:
                try:
                    mirrored = self._connection.call_master(address, GetMirroredView(header.mirror_key), deadline)
                except (NotFoundError, UnavailableError):
                    self._seconds_by_address[address], address = FAILURE_SECONDS, ""
                    continue
                response = Response(header, mirrored.payload)
            self._address = address if header.mirror_key else ""
            self._seconds_by_address[self._address] = max(0.01, time.monotonic() - started_at - header.held_seconds)
            return response

    def _choose_address(self) -> str:
        """The choice is random, so that the watchers of a busy master do not all move to the same other one."""
        if self._seconds_by_address.get(self._address, 0.0) > MAX_FAST_SECONDS:
            addresses = ["", *self._connection.list_followers()]
            weights = [self._seconds_by_address.get(address, UNTRIED_SECONDS) ** -2 for address in addresses]
            [self._address] = self._random.choices(addresses, weights)
        return self._address
