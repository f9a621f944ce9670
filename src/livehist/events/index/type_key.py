"""The key that shows whether two derived files have the same columns and types."""

import functools

import msgspec
import xxhash

from livehist.events.index.file_index import FileIndex
from livehist.model.codec import encode


@functools.lru_cache(maxsize=1024)
def _is_boolean(form_json: str) -> bool:
    form = msgspec.json.decode(form_json)
    return form.get("primitive") == "bool" and not form.get("inner_shape")


def compute_type_key(index: FileIndex) -> bytes:
    """Return hashes of the column names, of their types, and of the types of those that are not plain booleans.

    Files of different periods differ mostly in their trigger flags, which need no promotion. Release 188a457 wrote
    only the first two hashes, and earlier ones another of that size. None depends on how the columns are stored.
    """
    schema = index.get_schema()
    types = [(branch.name, branch.form, branch.counter) for branch in schema.branches]
    promotable_types = [item for item in types if not _is_boolean(item[1])]
    items = sorted(schema.names), (types, index.untyped_names), (promotable_types, index.untyped_names)
    return b"".join(xxhash.xxh3_64_digest(encode(item)) for item in items)
