"""Followers send the content of a view that many clients watch. See journal/view-mirrors.md.

The leader still answers each request, and so checks the user and its own term. It then names a random key instead of
the content, once the follower has that. A follower cannot verify tokens, so the key is the credential.
"""

import asyncio
import logging
import secrets
from collections.abc import Collection
from dataclasses import dataclass, field

from cachetools import TTLCache

from livehist.errors import AuthenticationError, LivehistError, NotFoundError
from livehist.model.client_messages import GetMirroredView
from livehist.model.codec import Buffer
from livehist.model.node_messages import MirrorView
from livehist.tasks import get_time
from livehist.transport.interface import Network, Reply

MIN_MIRRORED_BYTES = 1 << 20
MAX_MIRRORED_BYTES = 64 << 20
MIN_REQUEST_COUNT = 8  # Of one view. For fewer, a copy would cost the leader about as much as it saves.
COPY_TIMEOUT_SECONDS = 5.0
MAX_COPY_WAIT_SECONDS = 0.5  # Of a request. The leader then sends the content itself.
CACHE_BYTES = 512 << 20
CACHE_SECONDS = 30.0
MAX_COPY_AGE_SECONDS = 20.0  # An older copy may have left that cache.

logger = logging.getLogger(__name__)


class ViewMirror:
    """A follower's copies, by key."""

    def __init__(self) -> None:
        self._contents: TTLCache[str, Buffer] = TTLCache(CACHE_BYTES, CACHE_SECONDS, get_time, len)

    def handle_request(self, message: MirrorView | GetMirroredView, payload: Buffer, user: str | None) -> Reply:
        if isinstance(message, GetMirroredView):
            if (content := self._contents.get(message.key)) is None:
                raise NotFoundError("this master has no view with that key")
            return Reply(payload=[content])
        if user is not None:
            raise AuthenticationError("only nodes may send MirrorView")
        self._contents[message.key] = payload
        return Reply()


@dataclass(eq=False)
class MirroredView:
    """The leader's record of one view's copies. Each task returns whether the follower at its address has one."""

    key: str = field(default_factory=lambda: secrets.token_hex(16))
    request_count: int = 0
    created_at: float = field(default_factory=get_time)
    copies: dict[str, asyncio.Task[bool]] = field(default_factory=dict)


class MirrorWriter:
    def __init__(self, network: Network, follower_addresses: Collection[str]) -> None:
        self._network = network
        self._follower_addresses = follower_addresses

    async def ensure_copy(self, view: MirroredView, content: Buffer, address: str) -> bool:
        """Count a request for `view`, and return whether the master at `address` should send its content."""
        view.request_count += 1
        has_many_requests = (
            view.request_count > MIN_REQUEST_COUNT and get_time() < view.created_at + MAX_COPY_AGE_SECONDS
        )
        has_suitable_size = MIN_MIRRORED_BYTES <= len(content) <= MAX_MIRRORED_BYTES
        if not (has_many_requests and has_suitable_size and address in self._follower_addresses):
            return False
        if address not in view.copies:
            view.copies[address] = asyncio.create_task(self._copy_content(view.key, content, address))
        await asyncio.wait([copy := view.copies[address]], timeout=MAX_COPY_WAIT_SECONDS)
        return copy.done() and copy.result()

    async def _copy_content(self, key: str, content: Buffer, address: str) -> bool:
        try:
            async with asyncio.timeout(COPY_TIMEOUT_SECONDS):
                await self._network.call(address, MirrorView(key), [content], timeout=COPY_TIMEOUT_SECONDS)
        except (LivehistError, TimeoutError) as error:
            logger.info("cannot copy a view to %s: %r", address, error)
            return False
        return True
