"""The names and types of a file's branches. Files with equal branches share one `Schema` object.

Daemons import this module, so it must not import awkward.
"""

import enum

import msgspec

PAGE_CHECKSUM_SIZE = 8
MAX_SCHEMA_COUNT = 32  # Cached per process.


class Layout(enum.IntEnum):
    """How a branch is stored."""

    UNINDEXED = 0  # Read by uproot or pyarrow.
    BASKET_FLAT = 1
    BASKET_LIST = 2
    PAGE_FLAT = 3
    PAGE_LIST = 4
    PAGE_COUNTS = 5  # The sizes of an RNTuple collection.


class Stream(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The baskets of a branch, or the pages of an RNTuple column. `id` selects their rows in the `FileIndex`."""

    id: int
    dtype: str
    is_split: bool = False
    is_zigzag: bool = False
    is_delta: bool = False
    has_checksums: bool = False  # Each block ends with the XXH3-64 of its page.


class Branch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One field of `events`.

    `path` is the name that uproot or pyarrow uses. `form` is an awkward form as JSON. `item_shape` has the fixed
    dimensions of each value. `counter` names the branch that holds the list sizes, and `header_size` is the number
    of bytes before each list (10 for a `std::vector`).
    """

    name: str
    path: str
    form: str
    layout: Layout = Layout.UNINDEXED
    values: Stream | None = None
    offsets: Stream | None = None
    item_shape: tuple[int, ...] = ()
    counter: str | None = None
    header_size: int = 0


class Schema:
    def __init__(self, branches: list[Branch]) -> None:
        self.names = [branch.name for branch in branches]
        self._branches = {branch.path: branch for branch in branches} | {branch.name: branch for branch in branches}

    def __contains__(self, name: str) -> bool:
        return name in self._branches

    def __getitem__(self, name_or_path: str) -> Branch:
        return self._branches[name_or_path]
