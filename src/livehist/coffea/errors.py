"""livehist's errors, with the classes and causes that callers of coffea's `Runner` catch."""

import builtins
import re

import pyarrow
from coffea.processor.executor import UprootMissTreeError

from livehist.errors import QueryFailedError, RegistrationError

ExceptionClasses = tuple[type[BaseException], ...]

_EXCEPTION_LINE = re.compile(r"\n(\S[^:\n]*):? ?(.*)")


class MissingFileError(RegistrationError, FileNotFoundError):
    """A path or pattern of the fileset matches no file."""


class MissingTreeError(RegistrationError, UprootMissTreeError):
    """A file lacks the tree that the fileset names."""

    def __str__(self) -> str:
        return str(self.args[0])


class UnreadableFileError(RegistrationError, OSError):
    """A file cannot be opened."""


class FileFormatError(UnreadableFileError, pyarrow.ArrowInvalid):
    """A file is not valid ROOT or Parquet. Like the errors of uproot and pyarrow, this is a `ValueError`."""


_CLASS_BY_PHRASE = {
    " matches no file": MissingFileError,
    " has no tree ": MissingTreeError,
    " is not a ROOT or Parquet file": FileFormatError,
    " is corrupt": FileFormatError,
    # The file may be intact, so `skipbadfiles` does not skip it.
    ": the scanner process ": RegistrationError,
    " has an unsupported type: ": RegistrationError,
    "; install livehist[": RegistrationError,
}


def classify_problem(problem: str) -> type[RegistrationError]:
    """Return the class for one of the `problems` of `Client.check_files`."""
    return next((value for phrase, value in _CLASS_BY_PHRASE.items() if phrase in problem), UnreadableFileError)


def rebuild_cause(error: QueryFailedError) -> Exception | None:
    """Return the processor's exception if its class is built in. Only its traceback leaves the executor."""
    match = _EXCEPTION_LINE.search(str(error).rpartition("Traceback (most recent call last):")[2])
    cause_class = getattr(builtins, match[1], None) if match else None
    if match and isinstance(cause_class, type) and issubclass(cause_class, Exception):
        return cause_class.__new__(cause_class, match[2])  # Some constructors require further arguments.
    return None


def is_caused_by(error: BaseException | None, classes: ExceptionClasses) -> bool:
    return error is not None and (isinstance(error, classes) or is_caused_by(error.__cause__, classes))
