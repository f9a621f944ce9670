"""Format detection and index construction. uproot and pyarrow are imported only when a file needs them."""

import contextlib
import traceback
from collections.abc import Iterator
from typing import Any

import msgspec

from livehist.errors import InternalReadError, InvalidRequestError, ReadError
from livehist.events.decoding.compression import DECOMPRESSION_ERRORS, LZMA_FRAME_START
from livehist.events.formats.interface import BoundarySampler, ParsedTree, SourceFile, UnsupportedTypeError
from livehist.events.index.file_index import FileIndex, IndexBuilder

# What livehist's own parsers raise for corrupt input.
_INPUT_ERRORS = (OverflowError, *DECOMPRESSION_ERRORS)
_CODEC_SAMPLE_COUNT = 4
_CODEC_SAMPLE_BYTES = 512  # A basket's key and the header of its first frame.


@contextlib.contextmanager
def translate_errors(subject: str) -> Iterator[None]:
    """Report a library's failure, which for corrupt input can be of any class, as a failure to read `subject`."""
    try:
        yield
    except (ReadError, MemoryError):
        raise
    except (UnsupportedTypeError, NotImplementedError) as error:
        raise InvalidRequestError(f"{subject} has an unsupported type: {error}") from error
    except Exception as error:
        summary = f"{type(error).__name__}: {' '.join(str(error).split())[-300:]}"
        *_, (frame, line_number) = traceback.walk_tb(error.__traceback__)
        module_name = frame.f_globals.get("__name__", "")
        is_defect = module_name.startswith("livehist.") and not isinstance(error, _INPUT_ERRORS)
        if is_defect or isinstance(error, ImportError | UnicodeEncodeError):
            origin = f"{module_name}, line {line_number}"
            raise InternalReadError(f"internal error while reading {subject}: {summary} ({origin})") from error
        raise ReadError(f"{subject} is corrupt: {summary}") from error


def parse_tree(file: SourceFile, tree: str) -> ParsedTree:
    magic = file.read(4)
    if magic == b"root":
        from livehist.events.formats.root import parse_root_tree

        return parse_root_tree(file, tree)
    if magic == b"PAR1":
        try:
            from livehist.events.formats.parquet import ParquetTable
        except ModuleNotFoundError as error:
            raise ReadError(f"{file.name}: {error}; install livehist[parquet]") from error
        return ParquetTable(file)
    raise ReadError(f"{file.name} is not a ROOT or Parquet file: it starts with {magic!r}")


def open_with_library(file: SourceFile) -> Any:
    """Return a registered file as the object that `uproot.open` or `pyarrow.parquet.ParquetFile` gives."""
    if file.read(4) == b"root":
        import uproot

        return uproot.open(file, use_threads=False)
    import pyarrow.parquet

    return pyarrow.parquet.ParquetFile(file)


def _detect_lzma(file: SourceFile, index: FileIndex) -> bool:
    """The compression settings in a file's metadata need not be those of baskets that were copied into it."""
    if index.is_parquet:  # Parquet blocks are not ROOT frames, though their values may contain some.
        return False
    ranges = [(offset, min(size, _CODEC_SAMPLE_BYTES)) for offset, size in index.sample_blocks(_CODEC_SAMPLE_COUNT)]
    return any(map(LZMA_FRAME_START.search, file.read_ranges(ranges)))


def read_cluster_boundaries(file: SourceFile, tree: str) -> tuple[int, ...]:
    """Return the boundaries that the index will have, or none unless the start of a large record gives them."""
    with translate_errors(file.name):
        parsed = parse_tree(file, tree)
        return tuple(parsed.sample_boundaries()) if isinstance(parsed, BoundarySampler) else ()


def build_index(file: SourceFile, tree: str, fingerprint: bytes) -> FileIndex:
    builder = IndexBuilder()
    with translate_errors(file.name):
        parse_tree(file, tree).fill_index(builder)
        index = builder.build_index(fingerprint, tree)
        return msgspec.structs.replace(index, is_lzma=_detect_lzma(file, index))
