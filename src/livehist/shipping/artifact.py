"""The stored form of an analysis."""

import io
from pathlib import Path
from typing import BinaryIO, NamedTuple

from msgspec import Struct

from livehist.shipping.pieces import Segment, open_segments

ANALYSIS_FORMAT_VERSION = 8
READABLE_FORMAT_VERSIONS = (1, 2, 3, 4, 5, 6, 7, 8)  # See migrations/executor.py and migrations/shipping.py.


class ValueSummary(NamedTuple):
    """From `value_summaries`. `means` has a mean and its tolerance for each block of floats that `digest` omits."""

    digest: bytes
    means: bytes


class ExpectedVariable(Struct, frozen=True, array_like=True):
    """A variable that an executor's import should give the client's value. The digests are from `value_digests`.

    With `has_value`, that value is in `ExpectedImport.pickled_values`. `is_named` is false if the analysis can reach
    the variable only by reflection. If the value belongs to the installed package `library_name`, its state may differ.
    """

    module_name: str
    path: str
    digest: bytes
    structure_digest: bytes
    summary: ValueSummary
    has_value: bool
    is_named: bool
    library_name: str | None


class ExpectedImport(Struct, frozen=True):
    """The shipped modules in the order in which the client imported them, and what that import should give.

    The digests ignore `directories`. The import gives `defaulted_names`, which are environment variables, other values
    than the client has. `package_versions` has the client's version of each package in use, or None if it lacks that.
    `iterated_set` is not None if the code calls `hash`, builds a set, or may iterate a variable's set of strings.
    `unordered_set` names one whose order depends on addresses, and that is not pickled. `temporary_files` has each
    variable with a temporary path, and the client's files there that a new import does not reproduce.
    """

    module_names: list[str] = []
    directories: list[bytes] = []
    variables: list[ExpectedVariable] = []
    pickled_values: bytes = b""
    defaulted_names: list[bytes] = []
    package_versions: dict[str, str | None] = {}
    iterated_set: str | None = None
    unordered_set: str | None = None
    temporary_files: list[tuple[str, str, dict[bytes, bytes]]] = []


class AnalysisHeader(Struct, frozen=True):
    """The part of an `AnalysisArtifact` that a daemon reads. `libraries` are the installed packages in use."""

    format_version: int
    libraries: list[str]


class AnalysisArtifact(AnalysisHeader, frozen=True):
    """The artifact that `Code.function_digest` names.

    `source_lines` has, by file name and line number, the source of the code that is pickled by value.
    `assigned_constants` has, by module and name, the literals that the client assigned in modules, and
    `pandas_options` those of its calls of `pandas.set_option`. With `has_cache_entries`, `pickled_analysis` continues
    with a second pickle: a list of `ClientCache`. `explicit_names` is from `ScriptCalls`. A large pickle is instead
    in the `pickle_segments` of the artifacts `pickle_digests`. Its out-of-band buffers are at `buffer_ranges` of the
    artifacts `buffer_digests`; see `divide_buffers`.
    """

    pickled_analysis: bytes
    source_lines: dict[str, dict[int, str]]
    assigned_constants: dict[str, dict[str, str]]
    expected_import: ExpectedImport = ExpectedImport()
    has_cache_entries: bool = False
    pandas_options: dict[str, str] = {}
    explicit_names: list[str] = []
    pickle_digests: list[str] = []
    pickle_segments: list[Segment] = []
    buffer_digests: list[str] = []
    buffer_ranges: list[tuple[int, int]] = []

    def open_pickle(self, pieces_directory: Path) -> BinaryIO:
        paths = [pieces_directory / digest for digest in self.pickle_digests]
        return open_segments(paths, self.pickle_segments) if paths else io.BytesIO(self.pickled_analysis)
