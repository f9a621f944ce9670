"""The exchange of `Announcement`s, which works without a quorum.

A member that waits for admission listens on etcd's client port, which is free at that time. Every member posts to that
port of its peers all the time; a running etcd answers with status 404. Polling would not work, because an etcd that
has not reached a quorum since its start answers nothing.
"""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus

import msgspec
from aiohttp import web

from livehist.errors import UnavailableError
from livehist.storage.etcd.admission import Announcement
from livehist.storage.etcd.process import EtcdPeer
from livehist.storage.etcd.store import EtcdGateway
from livehist.tasks import get_time

_METHOD = "livehist/announcement/v2"
_INTERVAL_SECONDS = 0.25
_TIMEOUT_SECONDS = 2.0
_MAX_AGE_SECONDS = 3.0


async def send_announcements(gateway: EtcdGateway, build_announcement: Callable[[], Announcement]) -> None:
    while True:
        with contextlib.suppress(UnavailableError):
            await gateway.call(_METHOD, build_announcement(), timeout=_TIMEOUT_SECONDS)
        await asyncio.sleep(_INTERVAL_SECONDS)


@contextlib.asynccontextmanager
async def receive_announcements(
    member: EtcdPeer, peer_names: set[str], ssl_context: ssl.SSLContext | None
) -> AsyncIterator[Callable[[], list[Announcement]]]:
    """Listen as `member`, and yield a function that returns the current announcement of each reachable peer."""
    received: dict[str, tuple[float, Announcement]] = {}

    def record_announcement(body: bytes) -> HTTPStatus:
        try:
            announcement = msgspec.json.decode(body, type=Announcement)
        except msgspec.DecodeError:
            return HTTPStatus.BAD_REQUEST
        if announcement.state.name in peer_names:
            received[announcement.state.name] = get_time(), announcement
        return HTTPStatus.OK

    async def handle_request(request: web.BaseRequest) -> web.Response:
        status = record_announcement(await request.read()) if request.path == f"/v3/{_METHOD}" else HTTPStatus.NOT_FOUND
        response = web.json_response({}, status=status)
        # The shutdown misses a connection that is in its TLS handshake. Kept alive, it would never reach etcd.
        response.force_close()
        return response

    runner = web.ServerRunner(web.Server(handle_request, access_log=None), shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, member.listen_host, member.client_port, ssl_context=ssl_context).start()
        yield lambda: [value for time, value in received.values() if get_time() - time < _MAX_AGE_SECONDS]
    finally:
        await runner.cleanup()
