"""The web server of the live pages. It is an ordinary client of the cluster and acts as that client's user."""

import asyncio
import hmac
import secrets
import socket
import threading
import time
from typing import Self

from aiohttp import WSMsgType, web
from aiohttp.typedefs import Handler
from cachetools import LRUCache
from yarl import URL

from livehist.client.client import Client
from livehist.errors import InvalidRequestError
from livehist.tasks import cancel_tasks
from livehist.web.assets import bundle_script, read_asset
from livehist.web.cluster_feed import ClusterFeed
from livehist.web.feed import Feed
from livehist.web.plots import Plot
from livehist.web.protocol import Topic
from livehist.web.query_feed import QueryFeed

MAX_COMMAND_BYTES = 1 << 26  # The scene of a PDF file can be large.
MAX_CACHED_QUERY_COUNT = 32
SHUTDOWN_TIMEOUT_SECONDS = 2.0
RELOAD_TIMEOUT_SECONDS = 2.0
SECURITY_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class WebServer:
    """Serves the cluster page and the query pages from a background thread while its context is open.

    Every URL starts with a random token. Whoever has the URL can read, stop and cancel the queries of `client`'s user.
    """

    def __init__(self, client: Client, host: str = "127.0.0.1", port: int = 0) -> None:
        self._client = client
        self._host = host
        self._port = port
        self._token = secrets.token_hex(16)
        self._stop_requested = asyncio.Event()
        self._shown_plots_by_query: LRUCache[str, dict[str, Plot]] = LRUCache(MAX_CACHED_QUERY_COUNT)
        self.page_count = 0

    def __enter__(self) -> Self:
        family = socket.AF_INET6 if ":" in self._host else socket.AF_INET
        try:
            listener = socket.create_server((self._host, self._port), family=family)
        except (OSError, OverflowError) as error:
            raise InvalidRequestError(f"cannot listen on host={self._host!r}, port={self._port}: {error}") from error
        self._port = listener.getsockname()[1]
        self._loop = asyncio.new_event_loop()
        arguments = (self._build_application(), listener)
        self._thread = threading.Thread(target=self._run_loop, args=arguments, name="livehist-web", daemon=True)
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._loop.call_soon_threadsafe(self._stop_requested.set)
        self._thread.join()

    def get_url(self, query_id: str | None = None) -> str:
        """Return the authenticated URL of the page of `query_id`, or of the cluster page."""
        host = socket.gethostname() if self._host in ("", "0.0.0.0", "::") else self._host
        parameters = {"query": query_id} if query_id else {}
        return str(URL.build(scheme="http", host=host, port=self._port, path=f"/{self._token}/", query=parameters))

    def wait_until_unused(self) -> None:
        """Return once no page has been open for longer than a reload takes."""
        deadline = time.monotonic()
        while self.page_count or time.monotonic() < deadline:
            deadline = time.monotonic() + RELOAD_TIMEOUT_SECONDS if self.page_count else deadline
            time.sleep(0.1)

    def _run_loop(self, application: web.Application, listener: socket.socket) -> None:
        with listener, asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve_until_stopped(application, listener))

    async def _serve_until_stopped(self, application: web.Application, listener: socket.socket) -> None:
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS)
        await runner.setup()
        await web.SockSite(runner, listener).start()
        await self._stop_requested.wait()
        await runner.cleanup()

    def _build_application(self) -> web.Application:
        application = web.Application(middlewares=[self._check_token])
        for name, text, content_type in [
            ("", read_asset("index.html"), "text/html"),
            ("livehist.js", bundle_script("browser_entry.js"), "text/javascript"),
            ("livehist.css", read_asset("style.css"), "text/css"),
        ]:
            application.router.add_get(f"/{{token}}/{name}", _create_asset_handler(text, content_type))
        application.router.add_get("/{token}/socket", self._serve_socket)
        return application

    @web.middleware
    async def _check_token(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        token = request.match_info.get("token", "")
        if not (token.isascii() and hmac.compare_digest(token, self._token)):
            raise web.HTTPForbidden(text="Open the complete URL that livehist printed; it contains the access token.")
        return await handler(request)

    async def _serve_socket(self, request: web.Request) -> web.StreamResponse:
        # `timeout` bounds the closing handshake, which would otherwise delay the shutdown.
        websocket = web.WebSocketResponse(timeout=0.1, max_msg_size=MAX_COMMAND_BYTES, heartbeat=30)
        await websocket.prepare(request)
        sender = _CoalescingSender(websocket)
        if "query" in request.query:
            plots = self._shown_plots_by_query.setdefault(query_id := request.query["query"], {})
            feed: Feed = QueryFeed(self._client, query_id, sender.publish_message, shown_plots=plots)
        else:
            feed = ClusterFeed(self._client, sender.publish_message)
        receiving_task = asyncio.create_task(_receive_commands(websocket, feed))
        stop_task = asyncio.create_task(self._stop_requested.wait())
        tasks = [receiving_task, stop_task, asyncio.create_task(sender.send_messages())]
        feed.start()
        self.page_count += 1
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if stop_task.done() and isinstance(feed, QueryFeed):
                # A script may exit as soon as its query ends. The page must still receive the final view.
                await asyncio.to_thread(feed.publish_last_view)
                await sender.wait_until_sent()
        finally:
            self.page_count -= 1
            feed.close()
            await cancel_tasks(tasks)
        return websocket


async def _receive_commands(websocket: web.WebSocketResponse, feed: Feed) -> None:
    async for message in websocket:
        if message.type in (WSMsgType.TEXT, WSMsgType.BINARY):
            feed.handle_command(message.data)


class _CoalescingSender:
    """Keeps only the latest unsent message of each topic, so a slow browser skips views."""

    def __init__(self, websocket: web.WebSocketResponse) -> None:
        self._websocket = websocket
        self._loop = asyncio.get_running_loop()
        self._text_by_topic: dict[Topic, str] = {}
        self._pending_topics: asyncio.Queue[Topic] = asyncio.Queue()

    def publish_message(self, topic: Topic, text: str) -> None:
        """Thread-safe."""
        self._loop.call_soon_threadsafe(self._enqueue_message, topic, text)

    async def send_messages(self) -> None:
        while True:
            topic = await self._pending_topics.get()
            await self._websocket.send_str(f'["{topic}",{self._text_by_topic.pop(topic)}]')
            self._pending_topics.task_done()

    async def wait_until_sent(self) -> None:
        await self._pending_topics.join()

    def _enqueue_message(self, topic: Topic, text: str) -> None:
        if topic not in self._text_by_topic:
            self._pending_topics.put_nowait(topic)
        self._text_by_topic[topic] = text


def _create_asset_handler(text: str, content_type: str) -> Handler:
    async def serve_asset(request: web.Request) -> web.Response:
        return web.Response(text=text, content_type=content_type, headers=SECURITY_HEADERS)

    return serve_asset
