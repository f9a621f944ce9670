"""The base class of everything that is sent between processes."""

from msgspec import Struct


class Message(Struct, tag=True, omit_defaults=True):
    """A message is tagged with its class name. Bulk bytes travel beside it, as the payload of a call."""


class Done(Message):
    """The response to a request that returns nothing, or only a payload."""
