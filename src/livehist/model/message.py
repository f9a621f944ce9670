"""The base class of everything that is sent between processes."""

from typing import ClassVar

from msgspec import Struct


class Message(Struct, tag=True, omit_defaults=True):
    """A message is tagged with its class name. Bulk bytes travel beside it, as the payload of a call.

    Calls that are `is_background` may come in bursts, and must not delay others. See `BackgroundPool`.
    """

    is_background: ClassVar[bool] = False


class Done(Message):
    """The response to a request that returns nothing, or only a payload."""
