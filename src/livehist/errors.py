"""Exceptions. A `LivehistError` raised by a request handler is raised again, with its class, in the caller."""

from typing import Any


class LivehistError(Exception):
    """Base class of every error that livehist reports to users."""


class InvalidRequestError(LivehistError, ValueError):
    """An argument is malformed or exceeds a limit."""


class RequirementsError(InvalidRequestError):
    """The requirements of a query cannot be resolved, or livehist does not work with them."""


class NotFoundError(LivehistError, LookupError):
    """The named query, data set, artifact or blob does not exist."""


class AuthenticationError(LivehistError):
    """The credentials are invalid or do not permit the request."""


class UnavailableError(LivehistError, ConnectionError):
    """A peer or store did not answer. The request may or may not have taken effect."""


class NotLeaderError(UnavailableError):
    """This master does not lead. `GetLeader` names the one that does."""


class DiskFullError(UnavailableError):
    """A disk refuses a write, or the write would exceed the user's share of it."""


class UnknownOutcomeError(LivehistError):
    """A request was repeated after the leader had discarded later outcomes. It may or may not have taken effect."""


class ProtocolError(LivehistError):
    """Received or stored bytes are malformed, oversized or of an unsupported version."""


class VersionMismatchError(LivehistError):
    """Two processes have different numeric profiles."""


class RegistrationError(LivehistError):
    """A data set cannot be registered."""


class ReadError(LivehistError, OSError):
    """A replica is unreachable, corrupt or differs from the registered file."""


class InternalReadError(ReadError):
    """A defect of livehist or of its installation prevented a read. The file may be intact."""


class OutputError(LivehistError, TypeError):
    """An output cannot be merged exactly. The message names its key."""


class QueryFailedError(LivehistError):
    """The analysis raised an exception or returned an unsupported output."""


class QueryCancelledError(LivehistError):
    """The query was cancelled, so it has no result."""


class IncompleteResultError(LivehistError):
    """Some ranges could not be processed. `view` is the `View` of the others, and lists the missing ranges."""

    def __init__(self, view: Any) -> None:
        super().__init__(view)
        self.view = view

    def __str__(self) -> str:
        view, first = self.view, self.view.missing[0]
        return (
            f"{view.total_event_count - view.event_count} of {view.total_event_count} events are missing in "
            f"{len(view.missing)} ranges; the first is {first.file} [{first.start}, {first.stop}): {first.reason}"
        )
