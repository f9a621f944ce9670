"""The background polling that feeds a page."""

import logging
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable

from livehist.errors import InvalidRequestError, LivehistError
from livehist.web.protocol import Command, Publish, Topic, decode_command, encode_message

POLL_INTERVAL_SECONDS = 1.0
OUTAGE_TIMEOUT_SECONDS = 3.5

Action = Callable[[], object]

logger = logging.getLogger(__name__)


class Feed(ABC):
    """Polls the cluster on a daemon thread and passes each changed message to `publish`, which must not block."""

    def __init__(self, publish: Publish) -> None:
        self._publish = publish
        self._text_by_topic: dict[Topic, str] = {}
        self._error_by_name: dict[str, str] = {}
        self._pending_action_by_name: dict[str, Action | None] = {}
        self._lock = threading.RLock()
        self._closed = threading.Event()
        self._polled_at = time.monotonic()

    def start(self) -> None:
        for target in (self._poll_until_closed, self._send_heartbeats):
            threading.Thread(target=target, name="livehist-feed", daemon=True).start()

    def close(self) -> None:
        """Stop polling. Nothing is published after this returns."""
        with self._lock:
            self._closed.set()

    def handle_command(self, text: str | bytes) -> None:
        """Accept a command from the page without blocking."""
        self._run_action("command", lambda: self._dispatch_command(decode_command(text)))

    @abstractmethod
    def _poll_cluster(self) -> None:
        """Publish the current state. A call lasts until the state changes, or for about `POLL_INTERVAL_SECONDS`."""

    def _can_change(self) -> bool:
        return True

    def _dispatch_command(self, command: Command) -> None:
        raise InvalidRequestError(f"this page does not accept {type(command).__name__} commands")

    def _run_in_background(self, name: str, action: Action, *, retry: bool = False) -> None:
        """Run `action` on the thread for `name`. It replaces an action of that name that has not started.

        With `retry`, it is repeated until it succeeds.
        """
        with self._lock:
            if name not in self._pending_action_by_name:
                threading.Thread(target=self._run_pending_actions, args=(name, retry), daemon=True).start()
            self._pending_action_by_name[name] = action

    def _run_pending_actions(self, name: str, retry: bool) -> None:
        while True:
            with self._lock:
                if (action := self._pending_action_by_name.pop(name)) is None:
                    return
                self._pending_action_by_name[name] = None
            if not self._run_action(name, action) and retry and not self._closed.wait(POLL_INTERVAL_SECONDS):
                with self._lock:
                    self._pending_action_by_name[name] = self._pending_action_by_name[name] or action

    def _poll_until_closed(self) -> None:
        while not self._closed.is_set():
            if not (can_change := self._can_change()):
                self._set_error("update", "")  # Another action may have fetched the last state after a poll failed.
            if not (can_change and self._run_action("update", self._poll_cluster)):
                self._closed.wait(POLL_INTERVAL_SECONDS)
            self._polled_at = time.monotonic()

    def _send_heartbeats(self) -> None:
        """A poll waits for a leader for minutes. The heartbeat says so at once, and is empty otherwise."""
        while not self._closed.is_set():
            seconds = time.monotonic() - self._polled_at
            outage = f"The cluster has not answered for {seconds:.0f} s." * (seconds > OUTAGE_TIMEOUT_SECONDS)
            self._publish_message("heartbeat", outage, allow_repeat=True)
            self._closed.wait(POLL_INTERVAL_SECONDS)

    def _run_action(self, name: str, action: Action) -> bool:
        """Return whether `action` succeeded. The page shows its error until an action of the same name succeeds."""
        message = ""
        try:
            action()
        except Exception as error:
            message = f"The {name} failed with {type(error).__name__}: {error}"
            if not isinstance(error, LivehistError) and message != self._error_by_name.get(name):
                logger.exception("the %s of the live page failed", name)
        self._set_error(name, message)
        return not message

    def _set_error(self, name: str, message: str) -> None:
        """Replace the error that the page shows for `name`. An empty `message` removes it."""
        with self._lock:
            self._error_by_name[name] = message
            self._publish_message("error", "\n".join(filter(None, self._error_by_name.values())))

    def _publish_message(self, topic: Topic, message: object, *, allow_repeat: bool = False) -> None:
        text = encode_message(message)
        with self._lock:
            if not self._closed.is_set() and (allow_repeat or text != self._text_by_topic.get(topic)):
                self._text_by_topic[topic] = text
                self._publish(topic, text)
