"""Messages between a worker daemon, its template process and its executors. All three run the same livehist."""

import ctypes
import sys
from typing import Annotated

from msgspec import Meta, Struct, field
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import ReadError
from livehist.events.index.block_ranges import BlockRequest
from livehist.events.index.file_index import FileIndex
from livehist.model.chunks import Chunk
from livehist.model.derived import ColumnNotes, Encoding, Target
from livehist.model.files import ReadHints
from livehist.model.profiles import Profile
from livehist.model.queries import ChunkFailure, Job, Usage
from livehist.model.subchunks import ChunkDivision
from livehist.system.access_rules import list_home_directories, list_renewed_credential_paths

MEMORY_ERROR_EXIT_CODE = 112
MIN_HELD_BYTES = 64 << 10  # A smaller partial costs the daemon less than a `MergeSums`.

_Size = Annotated[int, Meta(ge=0, lt=1 << 40)]

# The contents of an executor's code directory, which belongs to one (user, code version).
ANALYSIS_FILE = "analysis"
ENVIRONMENT_FILE = "environment"
FILES_DIRECTORY = "files"
NUMBA_DIRECTORY = "numba"
PIECES_DIRECTORY = "pieces"  # Of a large pickle, by digest.
TEMPORARY_DIRECTORY = "tmp"

# Each set of these that an analysis uses gets a template. Templates run unconfined, so they import nothing else.
MODULES_BY_LIBRARY = {
    "coffea": (
        "coffea.nanoevents.methods.nanoaod",
        "coffea.nanoevents.methods.physlite",
        "coffea.processor",
        "coffea.analysis_tools",
        "livehist.coffea",
        "livehist.coffea.accumulators",
        "livehist.coffea.nanoevents",
    ),
    # These compile numba functions when they are imported, for up to 5 s.
    **{f"coffea.{name}_tools": (f"coffea.{name}_tools",) for name in ("btag", "jetmet", "lookup", "lumi")},
    "correctionlib": ("correctionlib.highlevel",),
    "correctionlib.schemav2": ("correctionlib.schemav2",),
    "fastjet": ("fastjet",),
    "lightgbm": ("lightgbm",),
    "matplotlib": ("matplotlib.pyplot",),
    "mplhep": ("mplhep",),
    "onnxruntime": ("onnxruntime",),
    "pandas": ("pandas",),
    "scipy": ("scipy.special", "scipy.stats"),
    "sklearn": ("sklearn.ensemble",),
    "torch": ("torch",),
    "xgboost": ("xgboost",),
}
# coffea and the libraries that it requires.
COFFEA_LIBRARIES = frozenset(
    name
    for name in MODULES_BY_LIBRARY
    if name.startswith(("coffea", "correctionlib", "matplotlib", "mplhep", "pandas", "scipy"))
)


def list_imported_libraries() -> frozenset[str]:
    """Return the keys of `MODULES_BY_LIBRARY` whose modules this process has all imported."""
    return frozenset(key for key, names in MODULES_BY_LIBRARY.items() if all(name in sys.modules for name in names))


class TemplateSettings(Struct, frozen=True):
    node_name: str
    hidden_paths: list[str]
    readable_paths: list[str]
    memory_limit_bytes: int
    scratch_limit_bytes: int
    execution_log: str | None
    account_owner: str | None  # The user whose analyses may read the home directory.
    defers_warm_up: bool = False  # Until `WarmUpTemplate`.
    is_confined: bool = False  # The template of an environment starts through `confine_command`.
    renewed_paths: list[str] = field(default_factory=list_renewed_credential_paths)  # In the worker's environment.

    def list_hidden_paths(self, user: str) -> list[str]:
        return self.hidden_paths + ([] if user == self.account_owner else list_home_directories())


class TemplateReady(Struct, frozen=True):
    """`isolation` names the mechanisms that hide paths from executors, or is None if the kernel has none."""

    isolation: str | None


class ForkTemplate(Struct, frozen=True, tag=True):
    """Sent with the descriptor of the new template's channel. `libraries` are keys of `MODULES_BY_LIBRARY`."""

    libraries: frozenset[str]


class WarmUpTemplate(Struct, frozen=True, tag=True):
    """Do the work that only makes later executors start sooner, which takes about a second."""


class ForkExecutor(Struct, frozen=True, tag=True):
    """Sent with the executor's file descriptors. `copied_pages` has the `PageNumbers` that a spare copies."""

    is_spare: bool
    copied_pages: bytes


class ReapExecutor(Struct, frozen=True, tag=True):
    """Kill the executor's process group, and wait up to `wait_seconds` for its exit code."""

    pid: int
    wait_seconds: float


class ChildState(Struct, frozen=True):
    """The template's reply to every request."""

    pid: int
    exit_code: int | None = None


class AssignCode(Struct, frozen=True):
    """The first message to an executor. It confines itself to `code_directory` before it reads another.

    The executor creates `scratch_directory` for its working and temporary files, and the daemon deletes it.
    The reply is one byte, with a descriptor of the executor's private /dev/shm if it has one.
    """

    code_directory: str
    scratch_directory: str
    user: str
    has_client_secret: bool  # Otherwise the executor has the hash seed 0, and the client may have another.


class TrimHeap(Struct, frozen=True, array_like=True, tag=True):
    """To an idle executor: return free memory to the kernel. There is no reply."""

    sum_ids: list[int]  # See `RunSpec`.


class MergeSums(Struct, frozen=True, array_like=True, tag=True):
    """To an idle executor: add the other held sums to the first. The reply is its new `SumLayout`."""

    sum_ids: list[int]


class SumLayout(Struct, frozen=True, array_like=True):
    """A partial that stays in an executor. `ranges` have the address and size of each buffer of its encoding."""

    coverage: BitMap
    byte_count: _Size
    entry_count: _Size
    ranges: list[tuple[Annotated[int, Meta(ge=0, lt=1 << 62)], _Size]]


class FileLocation(Struct, frozen=True, array_like=True):
    """A path that an executor opens itself, or a URL that it reads through its daemon."""

    location: str
    index_directory: str | None
    has_failed_slowly: bool = False  # See `Chunk`.


class RunSpec(Struct, frozen=True, array_like=True, tag=True):
    """`locations` has one item per chunk; None means that the executor reads through its daemon."""

    job: Job
    chunks: list[Chunk]
    locations: list[FileLocation | None]
    part_index: int | None = None  # If the only chunk is a part that the daemon has split off. It is run whole.
    hints: ReadHints = ReadHints()
    is_divisible: bool = False  # The run may end with a `ChunkDivision`.
    is_timing: bool = False  # The run only measures the `CallCost` of its chunk.
    next_chunk: tuple[Chunk, FileLocation | None] | None = None  # The next run will probably begin with it.
    sum_ids: list[int] = []  # The executor frees its other held sums.
    new_sum_id: int = 0  # It holds the outputs of a faultless run under this ID, if they are within the next limit.
    max_held_bytes: int = 0

    def get_chunk(self, position: int) -> Chunk:
        """`position` may come from an executor."""
        if not 0 <= position < len(self.chunks):
            raise ReadError(f"the run has no chunk at position {position}")
        return self.chunks[position]

    def append_next_chunk(self) -> "RunSpec":
        """Return the run as the daemon serves its reads."""
        if self.next_chunk is None:
            return self
        return replace(self, chunks=[*self.chunks, self.next_chunk[0]], locations=[*self.locations, self.next_chunk[1]])


class CallCost(Struct, frozen=True, array_like=True):
    fixed_seconds: Annotated[float, Meta(ge=0)]
    event_seconds: Annotated[float, Meta(ge=0, le=1e9)]
    draws_numbers: bool


class RunReport(Struct, frozen=True, array_like=True):
    """The reply to `RunSpec`. Its payload is the encoded partial, if any chunk succeeded and it is not `held`."""

    failures: list[ChunkFailure]
    usage: Usage
    column_names: frozenset[str] = frozenset()  # The branches that the last few chunks have read.
    libraries: frozenset[str] = frozenset()  # The keys of `MODULES_BY_LIBRARY` that the executor has had to import.
    profile: Profile | None = None
    division: ChunkDivision | None = None  # Of the last chunk that the run has started.
    call_cost: CallCost | None = None
    held: SumLayout | None = None


class ReadRemote(Struct, frozen=True, array_like=True, tag=True):
    """From an executor: read `ranges`, `block_ranges`, or else the basket index, for the run's chunk at `position`.

    With `friend_index`, the file is that of an item of the chunk's `FileRecord.friends`.
    """

    position: int
    ranges: list[tuple[int, int]] | None = None
    block_ranges: BlockRequest | None = None
    friend_index: int | None = None


class AppendBlock(Struct, frozen=True, array_like=True, tag=True):
    """From an executor: the next bytes of a derived file."""

    block: memoryview


class DeclareTarget(Struct, frozen=True, array_like=True, tag=True):
    """From an executor: the run's chunk at `position` contributes to `target`, if only with no rows."""

    position: int
    target: Target


class SealFile(DeclareTarget, frozen=True):
    """The appended blocks are one file of `target`. A file of rows has `encoding`, `index` and `notes`.

    If the executor has split the chunk, `part_start` is the first entry of the part that wrote the file.
    """

    label: str
    encoding: Encoding | None = None
    index: FileIndex | None = None
    part_start: int = 0
    notes: ColumnNotes | None = None


class ReadConsole(Struct, frozen=True, array_like=True, tag=True):
    """From an executor whose job has a console: show what it has printed, and reply with a line of input."""


class LoadStep(Struct, frozen=True, array_like=True, tag=True):
    """From an executor: reply with its user's entry for a cached step, or with nothing."""

    key: Annotated[bytes, Meta(max_length=32)]


class StoreStep(LoadStep, frozen=True):
    content: memoryview


WriteRequest = AppendBlock | DeclareTarget | SealFile
FileRequest = ReadRemote | ReadConsole | LoadStep | StoreStep | WriteRequest


class ReadReply(Struct, frozen=True, array_like=True):
    """The payload has buffers of `sizes`: the concatenated ranges, one entry per block range, or the index, if any.

    A reader process first replies with `needs_index` if it needs the artifact that the file's `index_digest` names.
    """

    error: str | None = None
    sizes: tuple[int, ...] = ()
    needs_index: bool = False


class SharedStatus(ctypes.Structure):
    """Memory that an executor shares with its daemon, so it survives a crash.

    The daemon writes `lease_deadline`, on the monotonic clock. The executor writes the running chunk's position in
    the run, and the position of the chunk whose file it is waiting for. Both start at -1.
    """

    _fields_ = (
        ("lease_deadline", ctypes.c_double),
        ("chunk_limit", ctypes.c_int64),  # Written by the daemon: the run ends after this many chunks.
        ("chunk_position", ctypes.c_int64),
        ("reading_position", ctypes.c_int64),
        ("repetition_count", ctypes.c_int64),  # Written by the executor: its further calls for checks of the analysis.
        ("startup_depth", ctypes.c_int64),  # Written by the executor: positive while it loads or compiles code.
    )
