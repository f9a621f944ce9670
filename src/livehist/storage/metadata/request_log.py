"""Makes each `Mutation` take effect at most once, however often and to whichever leader a client repeats it."""

import asyncio
import hashlib
import itertools
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from typing import Protocol
from weakref import WeakValueDictionary

from msgspec import Struct

from livehist import errors
from livehist.model.client_messages import Mutation
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.message import Done, Message
from livehist.storage.metadata.fenced import Entries, FencedStore

REQUEST_PREFIX = "requests/"
EVICTION_PREFIX = "evicted_requests/"
OUTCOME_FORMAT_VERSION = 1
EVICTION_FORMAT_VERSION = 1
# A new leader reads all outcomes before it answers.
MAX_OUTCOME_COUNT = 10_000
MAX_OUTCOME_BYTES = 8 << 20
MAX_ERROR_LENGTH = 4000


class Commit(Protocol):
    async def __call__(self, writes: Entries, response: Message | None = None) -> None:
        """Apply `writes` in the transaction that stores `response` as the outcome of the request."""


Handler = Callable[[Commit], Awaitable[Message | None]]


class _Outcome(Struct, frozen=True, array_like=True):
    """`response` is an encoded message. `error` has the class name and the text of a refusal."""

    format_version: int
    sequence: int
    user: str
    response: bytes
    error: tuple[str, str] | None

    @property
    def byte_count(self) -> int:
        return len(self.response) + sum(map(len, self.error or ()))


class _Eviction(Struct, frozen=True):
    """`sequence` is that of the latest outcome of `user` that is no longer stored."""

    format_version: int
    user: str
    sequence: int


class RequestLog:
    def __init__(self, store: FencedStore) -> None:
        self.min_sequence = 0  # Of the outcomes of requests that have not been sent yet, in any term.
        self._evicted_sequences: dict[str, int] = {}  # By user.
        self._store = store
        self._outcomes: dict[str, _Outcome] = {}  # By key.
        self._keys_by_user: defaultdict[str, deque[str]] = defaultdict(deque)  # Oldest first.
        self._byte_count = 0
        self._sequences = itertools.count()
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def load(self) -> None:
        entries, evictions = await asyncio.gather(*map(self._store.get_prefix, (REQUEST_PREFIX, EVICTION_PREFIX)))
        for key, value in evictions.items():
            eviction = decode(value, _Eviction)
            check_format_version(key, eviction.format_version, EVICTION_FORMAT_VERSION)
            self._evicted_sequences[eviction.user] = eviction.sequence
        outcomes = ((key, decode(value, _Outcome)) for key, value in entries.items())
        for key, outcome in sorted(outcomes, key=lambda item: item[1].sequence):
            check_format_version(key, outcome.format_version, OUTCOME_FORMAT_VERSION)
            self._add_outcome(key, outcome)
            self._sequences = itertools.count(outcome.sequence + 1)

    async def execute_once(self, user: str, request: Mutation, handler: Handler) -> Message:
        """Call `handler`, unless `request` has a stored outcome, which is then returned or raised.

        The handler makes its last write through its `Commit`. The outcome is also stored if it writes nothing or
        refuses the request, since a delayed copy might find a state in which it has an effect.
        """
        key = REQUEST_PREFIX + hashlib.blake2s(encode((user, request.request_id)), digest_size=16).hexdigest()

        async def commit(writes: Entries, response: Message | None = None) -> None:
            await self._commit_outcome(key, user, writes, response)

        async with self._locks.setdefault(key, asyncio.Lock()):
            if outcome := self._outcomes.get(key):
                if outcome.error is not None:
                    class_name, text = outcome.error
                    raise getattr(errors, class_name, errors.LivehistError)(text)
                return decode(outcome.response, Message)
            if request.min_sequence is not None and request.min_sequence <= self._evicted_sequences.get(user, -1):
                raise errors.UnknownOutcomeError(
                    f"{type(request).__name__} may or may not have taken effect: its response was lost, and later "
                    f"requests of {user} have displaced its outcome. Check the current state before repeating it."
                )
            try:
                response = await handler(commit)
            except errors.LivehistError as error:
                if key not in self._outcomes and not isinstance(error, errors.UnavailableError):
                    refusal = type(error).__name__, str(error)[:MAX_ERROR_LENGTH]
                    await self._commit_outcome(key, user, {}, None, refusal)
                raise
            if key not in self._outcomes:
                await commit({}, response)
            return response or Done()

    async def _commit_outcome(
        self, key: str, user: str, writes: Entries, response: Message | None, error: tuple[str, str] | None = None
    ) -> None:
        outcome = _Outcome(OUTCOME_FORMAT_VERSION, next(self._sequences), user, encode(response or Done()), error)
        await self._store.commit({**writes, **self._evict_outcomes(), key: encode(outcome)})
        self._add_outcome(key, outcome)

    def _add_outcome(self, key: str, outcome: _Outcome) -> None:
        self._outcomes[key] = outcome
        self.min_sequence = max(self.min_sequence, outcome.sequence + 1)
        self._keys_by_user[outcome.user].append(key)
        self._byte_count += outcome.byte_count

    def _evict_outcomes(self) -> Entries:
        """Remove the oldest outcomes of the user who has the most, so that a busy user displaces only their own."""
        writes: dict[str, bytes | None] = {}
        while len(self._outcomes) >= MAX_OUTCOME_COUNT or self._byte_count > MAX_OUTCOME_BYTES:
            writes[key := max(self._keys_by_user.values(), key=len).popleft()] = None
            outcome = self._outcomes.pop(key)
            self._byte_count -= outcome.byte_count
            user = outcome.user
            sequence = self._evicted_sequences[user] = max(outcome.sequence, self._evicted_sequences.get(user, -1))
            writes[EVICTION_PREFIX + user] = encode(_Eviction(EVICTION_FORMAT_VERSION, user, sequence))
        return writes
