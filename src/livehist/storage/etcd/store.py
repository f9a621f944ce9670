"""A metadata store on etcd, through its JSON gateway."""

import asyncio
import base64
import contextlib
import io
import math
import ssl
from collections.abc import Callable, Mapping, Sequence
from http import HTTPStatus
from typing import Any

import aiohttp
import msgspec

from livehist.errors import UnavailableError
from livehist.tasks import cancel_tasks, get_time, limit_running_time

_MIN_TIMEOUT_SECONDS = 1.0
_MAX_TIMEOUT_SECONDS = 4.0
_MIN_BYTES_PER_SECOND = 1e6
_FAILBACK_INTERVAL_SECONDS = 0.25
# etcd limits a page only by its keys, and sends nothing until it has encoded all of it.
_FIRST_PAGE_KEY_COUNT = 8
_MAX_PAGE_KEY_COUNT = 5_000
_MAX_PAGE_GROWTH = 32
_PAGE_BYTES = 4 << 20


class _NotDeliveredError(UnavailableError):
    """The request certainly had no effect."""


class EtcdGateway:
    """Calls the JSON gateway of the etcd member at `endpoint`, which is "host:port".

    Unless `get_cluster_id` returns "", a response with another cluster ID counts as a failure.
    """

    def __init__(
        self, endpoint: str, ssl_context: ssl.SSLContext | None, get_cluster_id: Callable[[], str] = str
    ) -> None:
        self.answered_at = -math.inf  # A refusal is an answer too.
        self._get_cluster_id = get_cluster_id
        self._url = f"{'https' if ssl_context else 'http'}://{endpoint}"
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None
        self._timeout = _MIN_TIMEOUT_SECONDS

    async def call(self, method: str, request: object, *, timeout: float | None = None) -> Any:
        """Return the response of `/v3/METHOD`, or raise `UnavailableError`.

        The default timeout is short, for a quick failover, and grows while the member answers slowly.
        """
        body = msgspec.json.encode(request)
        start_time, base_timeout = get_time(), timeout or self._timeout
        try:
            status, content = await self._post_request(method, body, base_timeout + len(body) / _MIN_BYTES_PER_SECOND)
        except TimeoutError:
            self._timeout = min(2 * base_timeout, _MAX_TIMEOUT_SECONDS)
            raise UnavailableError(f"etcd at {self._url} did not answer {method} in {base_timeout:.1f} s") from None
        except aiohttp.ClientConnectorError as error:
            self.answered_at = get_time()
            raise _NotDeliveredError(f"cannot connect to etcd at {self._url}: {error}") from error
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"the connection to etcd at {self._url} failed: {error}") from error
        self.answered_at = get_time()
        if status != HTTPStatus.OK:
            is_undelivered = status == HTTPStatus.NOT_FOUND or b"rpc not supported for learner" in content
            error_type = _NotDeliveredError if is_undelivered else UnavailableError
            raise error_type(f"etcd at {self._url} answered {method} with status {status}: {content[:200]!r}")
        duration = get_time() - start_time
        self._timeout = min(max(3 * duration, self._timeout / 2, _MIN_TIMEOUT_SECONDS), _MAX_TIMEOUT_SECONDS)
        response = msgspec.json.decode(content)
        if (cluster_id := self._get_cluster_id()) and response["header"].get("cluster_id") != cluster_id:
            raise UnavailableError(f"etcd at {self._url} belongs to another cluster than {cluster_id}")
        return response

    async def close(self) -> None:
        if self._session is not None:
            session, self._session = self._session, None
            await session.close()

    async def _post_request(self, method: str, body: bytes, timeout: float) -> tuple[int, bytes]:
        """`timeout` limits each silence, since a member can lose power in the middle of a large response."""
        if self._session is None:
            self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self._ssl_context or True))
        request = self._session.post(f"{self._url}/v3/{method}", data=io.BytesIO(body), allow_redirects=False)
        async with limit_running_time(timeout) as restart_timeout, request as response:
            parts = []
            async for part in response.content.iter_any():
                parts.append(part)
                restart_timeout()
            return response.status, b"".join(parts)


class EtcdStore:
    """Implements `MetadataStore`. Uses the first of `endpoints` ("host:port") whenever it answers."""

    def __init__(
        self, endpoints: Sequence[str], ssl_context: ssl.SSLContext | None, get_cluster_id: Callable[[], str] = str
    ) -> None:
        self._gateways = [EtcdGateway(endpoint, ssl_context, get_cluster_id) for endpoint in endpoints]
        self._active_index = 0
        self._page_limits: dict[str, int] = {}  # By prefix, while a larger page of it has failed.
        self._failback: asyncio.Task[None] | None = None

    async def get(self, key: str) -> bytes | None:
        response = await self._call_any_member("kv/range", {"key": key.encode()}, is_idempotent=True)
        return decode_entries(response).get(key)

    async def get_prefix(self, prefix: str, revision: int | None = None) -> dict[str, bytes]:
        """The size of each page follows from the values of the previous one."""
        # The byte 0xff never occurs in UTF-8, and etcd refuses an empty key.
        request: dict[str, object] = {"key": prefix.encode() or b"\0", "range_end": prefix.encode() + b"\xff"}
        if revision is not None:
            request["revision"] = revision
        entries: dict[str, bytes] = {}
        key_count = _FIRST_PAGE_KEY_COUNT
        while True:
            try:
                response = await self._call_any_member("kv/range", request | {"limit": key_count}, is_idempotent=True)
            except UnavailableError:
                if key_count > _FIRST_PAGE_KEY_COUNT:  # Its values may have been larger than the earlier ones.
                    self._page_limits[prefix] = max(_FIRST_PAGE_KEY_COUNT, key_count // _MAX_PAGE_GROWTH)
                raise
            entries |= (page := decode_entries(response))
            if not response.get("more"):
                self._page_limits.pop(prefix, None)
                return entries
            request.setdefault("revision", response["header"]["revision"])
            request["serializable"] = True  # A member that has this revision needs no round trip for it.
            request["key"] = next(reversed(entries)).encode() + b"\0"
            fitting_count = 1 + _PAGE_BYTES * len(page) // (1 + sum(map(len, page.values())))
            max_count = self._page_limits.get(prefix, _MAX_PAGE_KEY_COUNT)
            key_count = min(fitting_count, _MAX_PAGE_GROWTH * key_count, max_count)

    async def transact(
        self, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None], timeout: float | None = None
    ) -> bool:
        request = build_transaction(conditions, writes)
        response = await self._call_any_member("kv/txn", request, is_idempotent=False, timeout=timeout)
        return bool(response.get("succeeded"))

    async def get_version(self) -> str:
        return str((await self._call_any_member("maintenance/status", {}, is_idempotent=True))["version"])

    async def close(self) -> None:
        if self._failback is not None:
            self._failback.cancel()
        for gateway in self._gateways:
            await gateway.close()

    async def _call_any_member(
        self, method: str, request: object, *, is_idempotent: bool, timeout: float | None = None
    ) -> Any:
        """A transaction that may have taken effect is not repeated: the repetition could wrongly report a failure."""
        first_index, member_count = self._active_index, len(self._gateways)
        failures = []
        for offset in range(member_count):
            index = (first_index + offset) % member_count
            try:
                if is_idempotent and index != 0:
                    return await self._read_from_fallback(index, method, request)
                return await self._gateways[index].call(method, request, timeout=timeout)
            except UnavailableError as error:
                failures.append(str(error))
                self._deactivate_member(index)
                if not is_idempotent and not isinstance(error, _NotDeliveredError):
                    break
        raise UnavailableError("; ".join(failures))

    async def _read_from_fallback(self, index: int, method: str, request: object) -> Any:
        """Also ask the first member once it has recovered. A learner can stay silent after the quorum has returned."""

        async def read_from_first_member() -> Any:
            assert self._failback is not None
            await asyncio.wait([self._failback])
            with contextlib.suppress(UnavailableError):
                return await self._gateways[0].call(method, request)

        read = asyncio.create_task(self._gateways[index].call(method, request))
        hedged_read = asyncio.create_task(read_from_first_member())
        try:
            await asyncio.wait([read, hedged_read], return_when=asyncio.FIRST_COMPLETED)
            return await read if read.done() or hedged_read.result() is None else hedged_read.result()
        finally:
            await cancel_tasks([read, hedged_read])

    def _deactivate_member(self, index: int) -> None:
        if index == self._active_index:
            self._active_index = (index + 1) % len(self._gateways)
        if self._active_index != 0 and (self._failback is None or self._failback.done()):
            self._failback = asyncio.create_task(self._reactivate_first_member())

    async def _reactivate_first_member(self) -> None:
        while self._active_index != 0:
            try:
                await confirm_quorum(self._gateways[0])
                self._active_index = 0
            except UnavailableError:
                await asyncio.sleep(_FAILBACK_INTERVAL_SECONDS)


async def confirm_quorum(gateway: EtcdGateway) -> None:
    """Return once the member has reached a quorum and applied every committed entry, or raise `UnavailableError`."""
    await gateway.call("kv/range", {"key": b"\0"})


def decode_entries(response: Any) -> dict[str, bytes]:
    """The gateway omits every field that is empty, zero or false."""
    return {
        base64.b64decode(entry["key"]).decode(errors="replace"): base64.b64decode(entry.get("value", ""))
        for entry in response.get("kvs", ())
    }


def build_transaction(conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]) -> dict[str, object]:
    return {
        "compare": [_encode_condition(key.encode(), value) for key, value in conditions.items()],
        "success": [_encode_write(key.encode(), value) for key, value in writes.items()],
    }


def _encode_condition(key: bytes, value: bytes | None) -> dict[str, object]:
    if value is None:
        return {"key": key, "target": "VERSION", "result": "EQUAL", "version": 0}
    return {"key": key, "target": "VALUE", "result": "EQUAL", "value": value}


def _encode_write(key: bytes, value: bytes | None) -> dict[str, object]:
    if value is None:
        return {"request_delete_range": {"key": key}}
    return {"request_put": {"key": key, "value": value}}
