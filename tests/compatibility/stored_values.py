"""Conversions that make stored state comparable on any machine."""

import sqlite3
from contextlib import closing

import msgspec

from livehist.environment.profile import get_profile


def convert_to_json(value):
    if isinstance(value, dict):
        return {key: convert_to_json(item) for key, item in value.items()}
    if hasattr(value, "axes"):
        return [value.values(flow=True).tolist(), value.variances(flow=True).tolist()]
    value = getattr(value, "value", value)
    return value.tolist() if hasattr(value, "tolist") else value


def replace_library_versions(database_path):
    """Give the stored queries this machine's libraries and platform. Their livehist version stays as stored."""
    versions = {key: version for key, version in get_profile().items() if key != "livehist"}
    with closing(sqlite3.connect(database_path)) as connection, connection:
        for key, value in connection.execute("SELECT key, value FROM entries").fetchall():
            if key.startswith(b"queries/definition/"):
                definition = msgspec.msgpack.decode(value)
                definition["profile"] = {name: versions.get(name, old) for name, old in definition["profile"].items()}
                connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, msgspec.msgpack.encode(definition)))
