"""The stored form of an analysis."""

from msgspec import Struct

ANALYSIS_FORMAT_VERSION = 2
# Version 1 differs only in the names of livehist's modules in its pickles, which `AnalysisUnpickler` translates.
READABLE_FORMAT_VERSIONS = (1, 2)


class AnalysisHeader(Struct, frozen=True):
    """The part of an `AnalysisArtifact` that a daemon reads. `libraries` are the installed packages in use."""

    format_version: int
    libraries: list[str]


class AnalysisArtifact(AnalysisHeader, frozen=True):
    """The artifact that `Code.function_digest` names.

    `source_lines` has, by file name and line number, the source of the code that is pickled by value.
    `assigned_constants` has, by module and name, the literals that the client assigned in shipped modules.
    """

    pickled_analysis: bytes
    source_lines: dict[str, dict[int, str]]
    assigned_constants: dict[str, dict[str, str]]
