"""Format detection and index construction. uproot and pyarrow are imported only when a file needs them."""

import contextlib
from collections.abc import Iterator

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.formats.interface import ParsedTree, SourceFile, UnsupportedTypeError
from livehist.events.index import FileIndex, IndexBuilder


@contextlib.contextmanager
def translate_errors(subject: str) -> Iterator[None]:
    """Report a library's failure, which for corrupt input can be of any class, as a failure to read `subject`."""
    try:
        yield
    except (ReadError, MemoryError):
        raise
    except UnsupportedTypeError as error:
        raise InvalidRequestError(f"{subject} has an unsupported type: {error}") from error
    except Exception as error:
        summary = " ".join(str(error).split())[-300:]
        raise ReadError(f"{subject} is corrupt: {type(error).__name__}: {summary}") from error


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


def build_index(file: SourceFile, tree: str, fingerprint: bytes) -> FileIndex:
    builder = IndexBuilder()
    with translate_errors(file.name):
        parse_tree(file, tree).fill_index(builder)
        return builder.build_index(fingerprint, tree)
