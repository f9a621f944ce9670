"""Calls to whichever master leads, repeated across failovers and restarts."""

import math
import os
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, wait
from contextlib import suppress
from typing import ParamSpec, TypeVar

from livehist.client.settings import ClientSettings, parse_url
from livehist.errors import DiskFullError, LivehistError, UnavailableError, UnknownOutcomeError
from livehist.model.client_messages import (
    GetLeader,
    GetRequestSequence,
    Leader,
    MissingArtifacts,
    Mutation,
    RequestSequence,
    Submit,
)
from livehist.model.codec import Buffer
from livehist.model.message import Message
from livehist.transport.blocking import BlockingCaller
from livehist.transport.interface import Response

CONNECT_TIMEOUT = 5.0
# A call that is this late may have gone to a silent leader, so the client starts to ask the other masters.
OVERDUE_SECONDS = 1.0
MAX_UNPROBED_WAIT_SECONDS = 0.5  # Of a long poll. A silent leader has a successor by the time that it is overdue.
PROBE_INTERVAL = 0.25
PROBE_TIMEOUT = 3.0
MAX_PROBE_INTERVAL = 0.75  # An unanswered probe is then repeated on another connection, since an idle one may be dead.
MAX_FOLLOWER_SILENCE_SECONDS = 1.5  # The leader can answer the same request.
# A call on which no byte moves for this long is repeated, with twice the timeout, even if the leader is the same.
INITIAL_CALL_TIMEOUT = 10.0
INITIAL_RELAYED_CALL_TIMEOUT = 4.0  # A follower sends a trailer every second while the leader holds the request.
DISK_FULL_TIMEOUT = 5.0  # The space of a result that was just deleted is free by then.
MAX_SEQUENCE_AGE = 60.0  # An older `RequestSequence` makes an `UnknownOutcomeError` after a failover more likely.

P = ParamSpec("P")
T = TypeVar("T")


def run_in_thread(function: Callable[P, T], *arguments: P.args, **keywords: P.kwargs) -> Future[T]:
    """Call `function` in a daemon thread. Unlike a thread pool's, it does not delay the exit of the interpreter."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def set_outcome() -> None:
        try:
            future.set_result(function(*arguments, **keywords))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=set_outcome, name="livehist-client", daemon=True).start()
    return future


class LeaderConnection:
    """Thread-safe. A call fails with `UnavailableError` once it has found no leader for `reconnect_timeout` seconds."""

    def __init__(self, settings: ClientSettings, reconnect_timeout: float) -> None:
        self._url = settings.url
        self._addresses = parse_url(settings.url)
        self._leader = self._addresses[0]
        self._caller = BlockingCaller(settings.token, settings.ca_file)
        self._reconnect_timeout = reconnect_timeout
        self._probes: dict[str, tuple[float, Future[None]]] = {}
        self._unreachable_addresses: set[str] = set()
        self._answer_times: dict[str, float] = {}  # Of the last probe, by address.
        self._is_relayed = False  # Whether `_leader` is a follower that forwards requests.
        self._failed_address: str | None = None  # That of the last call, if it has failed.
        self._lock = threading.Lock()
        self._pid = os.getpid()
        self._has_answer = False
        self._is_closed = False
        self._sequence, self._sequence_expiry = 0, -math.inf
        self._sequence_prefetch: tuple[float, Future[Response]] | None = None  # With the expiry of its result.

    def open(self) -> None:
        """Learn every master's address. Raises if no master answers within `CONNECT_TIMEOUT`."""
        deadline = time.monotonic() + CONNECT_TIMEOUT
        while True:
            errors: list[BaseException] = []
            pending = set(self._probe_masters())
            while pending:
                finished, pending = wait(pending, return_when=FIRST_COMPLETED)
                for probe in finished:
                    if (error := probe.exception()) is None:
                        return
                    errors.append(error)
            for error in errors:
                if not isinstance(error, UnavailableError):
                    raise error
            if time.monotonic() >= deadline:
                raise UnavailableError(f"no master of {self._url} answers: {errors[0]}")
            time.sleep(PROBE_INTERVAL)

    def close(self) -> None:
        self._is_closed = True
        self._caller.close()

    def call(
        self, message: Message, payload: Sequence[Buffer] = (), *, wait_seconds: float = 0.0, deadline: float = math.inf
    ) -> Response:
        """Send an idempotent request, which the leader may hold for `wait_seconds`.

        Raises `TimeoutError` at `deadline` on the monotonic clock.
        """
        timeout_factor, first_error_at = 1, math.inf
        unsent_mutation = message if isinstance(message, Mutation) and message.min_sequence is None else None
        while True:
            if unsent_mutation is not None:
                unsent_mutation.min_sequence = self._fetch_sequence(deadline)
            self._check_active(deadline)
            address, started_at = self._leader, time.monotonic()
            initial_timeout = INITIAL_RELAYED_CALL_TIMEOUT if self._is_relayed else wait_seconds + INITIAL_CALL_TIMEOUT
            timeout = timeout_factor * initial_timeout
            call = self._caller.start_call(address, message, payload, timeout=timeout)
            if isinstance(message, Submit):  # The first view and the manifest are then requested together.
                self._caller.open_connection(address)
            overdue_at = started_at + min(wait_seconds, MAX_UNPROBED_WAIT_SECONDS) + OVERDUE_SECONDS
            try:
                response = self._await_response(call, address, overdue_at, deadline)
                self._failed_address = None
                if unsent_mutation is not None and isinstance(response.message, MissingArtifacts):
                    unsent_mutation.min_sequence = None  # Its only copy had no effect.
                return response
            except UnknownOutcomeError:
                if unsent_mutation is None:
                    raise
                self._sequence_expiry = -math.inf  # The only copy was refused, so it may get a current number.
            except UnavailableError as error:
                now, unsent_mutation, self._failed_address = time.monotonic(), None, address
                first_error_at = min(first_error_at, now)
                if isinstance(error, DiskFullError) and now - first_error_at >= DISK_FULL_TIMEOUT:
                    raise
                if now - first_error_at >= self._reconnect_timeout:
                    raise UnavailableError(
                        f"{self._url} was unavailable for reconnect_timeout={self._reconnect_timeout:g} s: {error}"
                    ) from error
                if now - started_at >= timeout:
                    timeout_factor *= 2
            except TimeoutError:
                self._probe_masters(excluded_address=address)  # The next call must not go to a silent leader too.
                raise
            finally:
                call.cancel()  # An abandoned call would still download its response.
            if self._leader == address:
                wait(self._probe_masters(), PROBE_INTERVAL)
            if self._leader == address:
                time.sleep(PROBE_INTERVAL)
                if self._is_relayed:  # The first probe has made another follower ask for a permit.
                    wait(self._probe_masters(), PROBE_INTERVAL)

    def list_followers(self) -> list[str]:
        return [item for item in self._addresses if item != self._leader and item not in self._unreachable_addresses]

    def call_master(self, address: str, message: Message, deadline: float) -> Response:
        """Make one attempt at a master that need not lead."""
        call = self._caller.start_call(address, message, timeout=MAX_FOLLOWER_SILENCE_SECONDS)
        try:
            while not wait([call], PROBE_INTERVAL).done or call.cancelled():
                self._check_active(deadline)
            return call.result()
        finally:
            call.cancel()

    def prefetch_sequence(self) -> None:
        """Start the request that would otherwise precede the next `Mutation`."""
        if (now := time.monotonic()) >= self._sequence_expiry:
            call = self._caller.start_call(self._leader, GetRequestSequence(), timeout=OVERDUE_SECONDS)
            self._sequence_prefetch = now + MAX_SEQUENCE_AGE, call

    def _fetch_sequence(self, deadline: float) -> int:
        prefetch, self._sequence_prefetch = self._sequence_prefetch, None
        if prefetch is not None:
            with suppress(CancelledError, LivehistError, TimeoutError):
                self._sequence = prefetch[1].result(PROBE_INTERVAL).get_message(RequestSequence).sequence
                self._sequence_expiry = prefetch[0]
        if time.monotonic() >= self._sequence_expiry:
            self._sequence = self.call(GetRequestSequence(), deadline=deadline).get_message(RequestSequence).sequence
            self._sequence_expiry = time.monotonic() + MAX_SEQUENCE_AGE
        return self._sequence

    def _check_active(self, deadline: float) -> None:
        if self._is_closed:
            raise LivehistError("the client is closed")
        if time.monotonic() >= deadline:
            raise TimeoutError(f"{self._url} did not answer before the timeout")

    def _await_response(self, call: Future[Response], address: str, overdue_at: float, deadline: float) -> Response:
        """Wait for `call` while `address` leads, so that a busy leader is not mistaken for a lost one."""
        while not wait([call], PROBE_INTERVAL).done or call.cancelled():
            self._check_active(deadline)
            # A follower goes on forwarding this call after another has become the route for new ones.
            if self._leader != address and (not self._is_relayed or address in self._unreachable_addresses):
                raise UnavailableError(f"{self._leader} replaced {address} as the leader")
            if time.monotonic() >= overdue_at:
                self._probe_masters(excluded_address=address)
        return call.result()

    def _probe_masters(self, excluded_address: str | None = None) -> list[Future[None]]:
        """Ask the masters for the leader in parallel: each at most once per `PROBE_INTERVAL`."""
        if self._pid != os.getpid():  # A forked process lacks the threads of these probes, and of any lock holder.
            self._pid, self._probes, self._lock = os.getpid(), {}, threading.Lock()
        with self._lock:
            now = time.monotonic()
            addresses = [address for address in self._addresses if address != excluded_address]
            for address in addresses:
                started_at, probe = self._probes.get(address, (0.0, None))
                if probe is None or now - started_at >= (PROBE_INTERVAL if probe.done() else MAX_PROBE_INTERVAL):
                    self._probes[address] = now, run_in_thread(self._probe_master, address)
            return [self._probes[address][1] for address in addresses]

    def _probe_master(self, address: str) -> None:
        request, started_at = GetLeader(list(self._unreachable_addresses)), time.monotonic()
        try:
            answer = self._caller.call(address, request, timeout=PROBE_TIMEOUT).get_message(Leader)
        except UnavailableError:
            if self._answer_times.get(address, -math.inf) < started_at:
                self._unreachable_addresses.add(address)
            raise
        self._answer_times[address] = time.monotonic()
        self._unreachable_addresses.discard(address)
        with self._lock:
            if len(answer.master_addresses) <= 1:
                # The address that reached a sole master is kept: it may be a tunnel to the one that it advertises.
                self._leader = address
                return
            # A follower may still name a lost leader, so only the first answer is followed without confirmation.
            if answer.address is not None and (answer.address == address or not self._has_answer):
                self._leader, self._is_relayed = answer.address, False
            if answer.can_relay and self._leader in (self._failed_address, *self._unreachable_addresses):
                self._leader, self._is_relayed = address, True
            self._has_answer = True
            self._addresses = list(dict.fromkeys([*self._addresses, *answer.master_addresses]))
