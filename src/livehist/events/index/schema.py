"""The names and types of a file's branches. Files with equal branches share one `Schema` object.

Daemons import this module, so it must not import awkward.
"""

import enum
import functools

import msgspec
import numpy as np

PAGE_CHECKSUM_SIZE = 8
VECTOR_HEADER_SIZE = 10  # A byte count, a class version and an item count.
MAX_SCHEMA_COUNT = 32  # Cached per process.

# The refusal of a branch with this name applies to every name that the schema lacks.
WILDCARD_NAME = "*"
VALIDITY_MASK_PREFIX = "R_rdf_mask_"


class Layout(enum.IntEnum):
    """How a branch is stored."""

    UNINDEXED = 0  # Read by uproot or pyarrow.
    BASKET_FLAT = 1
    BASKET_LIST = 2
    PAGE_FLAT = 3
    PAGE_LIST = 4
    PAGE_COUNTS = 5  # The sizes of an RNTuple collection.
    BASKET_OBJECTS = 6  # Deserialized by uproot.
    LEAF_LIST = 7
    SPLIT_OBJECT = 8  # A record of other branches.
    FORMULA = 9  # An alias that is computed from other branches.
    MASKED = 10  # Its first member where its second member has `mask_bit` set, and missing elsewhere.


class Conversion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How stored numbers become values of `dtype`.

    With `factor`, a value is `stored / factor + minimum`. With `mantissa_bits`, three bytes hold the exponent, the sign
    and that many bits of the mantissa of a float32. Otherwise the stored number is cast.
    """

    dtype: str
    mantissa_bits: int = 0
    minimum: float = 0.0
    factor: float = 0.0


class Leaf(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A leaf of a leaf list. `counter_leaf` holds its list sizes; `counter` is that leaf's branch, if another one."""

    name: str
    dtype: str
    conversion: Conversion | None
    item_shape: tuple[int, ...]
    counter: str | None
    counter_leaf: str | None


class Stream(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The baskets, pages or Parquet column chunks of one column. `id` selects their rows in the `FileIndex`."""

    id: int
    dtype: str
    is_split: bool = False
    is_zigzag: bool = False
    is_delta: bool = False
    has_checksums: bool = False  # Each block ends with the XXH3-64 of its page.
    is_paged: bool = False

    def compute_page_size(self, element_count: int) -> int:
        """Return the decompressed size of a page. Booleans take one bit each."""
        return (element_count + 7) // 8 if self.dtype == "bool" else element_count * np.dtype(self.dtype).itemsize


class Branch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One field of `events`.

    `path` is the name that uproot or pyarrow uses. `form` is an awkward form as JSON. `item_shape` has the fixed
    dimensions of each value. `counter` names the branch that holds the list sizes, and `header_size` is the number
    of bytes before each list (10 for a `std::vector`). `members` has the (field, branch name) of each member of a
    split object. `refusal` is a predicate that says why the branch cannot be read.
    Unless `is_listed`, the branch is not in `events.fields`. NanoEvents have `title` as the field's `__doc__`.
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
    conversion: Conversion | None = None
    leaves: tuple[Leaf, ...] = ()
    members: tuple[tuple[str, str], ...] = ()
    expression: str = ""
    refusal: str = ""
    is_listed: bool = True
    missing_entry_count: int = 0  # How many entries fewer than its tree the branch has.
    library_streams: tuple[Stream, ...] = ()  # The blocks that the library will read for an `UNINDEXED` branch.
    mask_bit: int = 0
    title: str = ""


class Schema:
    def __init__(self, branches: list[Branch]) -> None:
        self.branches = branches
        self.names = [branch.name for branch in branches if branch.is_listed]
        self._branches = {branch.path: branch for branch in branches} | {branch.name: branch for branch in branches}
        self.find_branch = self._branches.get

    @functools.cached_property
    def counter_streams(self) -> set[Stream | None]:
        return {self[branch.counter].values for branch in self.branches if branch.counter is not None}

    @functools.cached_property
    def has_revised_types(self) -> bool:
        """Whether a branch may be described differently at the current `TYPE_REVISION` than at revision 0."""
        return any(
            branch.layout in (Layout.FORMULA, Layout.LEAF_LIST)
            or (branch.values is not None and "/" in branch.path and branch.header_size == 1)
            or (branch.layout is Layout.BASKET_OBJECTS and ("/" in branch.path or '"RecordArray"' in branch.form))
            or branch.refusal
            or branch.name.startswith(VALIDITY_MASK_PREFIX)
            for branch in self.branches
        )

    def __contains__(self, name: str) -> bool:
        return name in self._branches

    def __getitem__(self, name_or_path: str) -> Branch:
        return self._branches[name_or_path]
