"""Refusal of an analysis that asks for an environment variable or a file that the client has but did not send.

Both are absent in an executor, so a default value, or a correction that is skipped, would silently give another result
than the same code on the client.
"""

import dis
import errno
import functools
import os
import pickletools
import posix
import re
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from types import FrameType
from typing import Any, BinaryIO, ClassVar, NoReturn

from livehist.analysis_state.environment import MACHINE_VARIABLE
from livehist.analysis_state.opened_files import OpenedFiles
from livehist.analysis_state.withheld_arguments import WithheldArguments
from livehist.analysis_state.working_directory import WorkingDirectory
from livehist.environment.library_patches import replace_attributes
from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.artifact import AnalysisArtifact
from livehist.shipping.local_modules import get_module_name, is_local_path
from livehist.shipping.query_environment import QueryEnvironment
from livehist.shipping.withheld_values import WithheldValue

_GUARD_MODULES = (
    __name__,
    *(f"{__package__}.{name}" for name in ("import_hook", "input_patches", "withheld_arguments", "working_directory")),
)
# Modules that access the environment on behalf of their caller.
_ACCESSOR_MODULES = frozenset({"collections", "os", "posixpath", "string"})
_PARSER_PACKAGES = frozenset({"argparse", "click", "docopt", "getopt", "optparse", "typer"})


def _get_module_name(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _is_user_frame(frame: FrameType | None) -> bool:
    return frame is not None and is_local_path(_get_module_name(frame), frame.f_code.co_filename)


def _is_livehist_frame(frame: FrameType | None) -> bool:
    return frame is not None and _get_module_name(frame).startswith("livehist.")


def _find_caller(skipped_packages: frozenset[str] = sys.stdlib_module_names) -> FrameType | None:
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if (name := _get_module_name(frame)) not in _GUARD_MODULES and name.partition(".")[0] not in skipped_packages:
            return frame
    return None


def _find_running_import() -> FrameType | None:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_code.co_name == "<module>")
    return next((frame for frame in frames if _get_module_name(frame) != "__main__"), None)


def _is_copy_destination(path: Any) -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()) if _get_module_name(frame) == "shutil")
    return any(frame.f_locals.get("dst") == path for frame in frames)


def _may_catch_error() -> bool:
    """Return whether a library makes the current call, or any of the user's frames is in a `try` or `with` block."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe()) if _is_user_frame(frame)]
    return not _is_user_frame(_find_caller()) or any(
        entry.start <= frame.f_lasti < entry.end
        for frame in frames
        if _get_module_name(frame) != "__main__"  # That of the executor itself.
        for entry in dis.Bytecode(frame.f_code).exception_entries  # type: ignore[attr-defined]
    )


class _MissingPackageFinder:
    """The last item of `sys.meta_path`, which only the modules reach that no other has found."""

    __livehist_shared__ = True

    def __init__(self, report_package: Callable[[str], None]) -> None:
        self._report_package = report_package

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        self._report_package(name)


class WithheldInputGuard:
    """The functions that `install_input_patches` patches report to the `current` guard, which is the newest.

    The top level of a module that the client has imported may lack an input, since its results are compared with the
    client's. `tolerated_lookup_count` counts those lookups; `missing_packages` and `missing_paths` have their names.
    """

    current: ClassVar["WithheldInputGuard | None"] = None

    def __init__(
        self,
        environment: QueryEnvironment,
        directory: WorkingDirectory,
        artifact: AnalysisArtifact,
        open_pickle: Callable[[], BinaryIO],
        unchecked_modules: list[str],
    ) -> None:
        self.directory = directory
        self.opened_files = OpenedFiles(directory.path, directory.files_directory)
        self._withheld_names = set(map(os.fsdecode, environment.withheld_names)) - os.environ.keys()
        self._imported_modules = unchecked_modules
        self._open_pickle = open_pickle
        self._source_names = artifact.source_lines.keys()  # `inspect` and numba look for them before `linecache`.
        self._error: AnalysisRefusedError | None = None
        self._compared_modules = artifact.expected_import.module_names
        self.tolerated_lookup_count, self._tolerates_arguments = 0, False
        self.missing_packages: dict[str, None] = {}
        self.missing_paths: dict[str, None] = {}
        self._missed_variables: set[str] = set()
        self._missing_directories: set[str] = set()
        self._client_packages = environment.installed_packages
        sys.meta_path.append(_MissingPackageFinder(self._check_missing_package))
        WithheldInputGuard.current, WithheldValue.refuse_analysis = self, self.refuse_analysis
        if environment.has_arguments:
            sys.argv = WithheldArguments(sys.argv[0], self._check_arguments)

    @contextmanager
    def check_reads(self) -> Iterator[None]:
        """Raise `AnalysisRefusedError` if the block asked for a withheld input, even if the analysis caught it."""
        yield
        if self._error is not None:
            raise self._error

    def tolerate_imports(self) -> AbstractContextManager[object]:
        """For the imports whose results are then compared. A later one, such as a second attempt, is not."""
        return replace_attributes({(self, "_imported_modules"): [*self._imported_modules, *self._compared_modules]})

    def call_tolerating_arguments(self, function: Callable[[], Any]) -> Any:
        """For a call whose result the client's replaces."""
        with replace_attributes({(self, "_tolerates_arguments"): True}):
            return function()

    @contextmanager
    def forget_refusals(self) -> Iterator[None]:
        """For a probe, which may run code that the analysis otherwise does not."""
        try:
            yield
        finally:
            self._error = None

    def withhold_defaults(self, names: Iterable[str]) -> None:
        """Hide the values that an import gave to those of the variables `names` that it found unset."""
        for name in self._missed_variables.intersection(names):
            if not MACHINE_VARIABLE.fullmatch(name):
                os.environ._data.pop(os.fsencode(name), None)  # type: ignore[attr-defined]

    def _check_missing_package(self, name: str) -> None:
        """An error that the analysis catches would make it take a fallback that the client does not take."""
        if name in self._client_packages and _is_user_frame(_find_caller()):
            if self._tolerate_lookup():
                self.missing_packages[name] = None
            else:
                self._error = AnalysisRefusedError(
                    f"it looks for the package {name}, which only the client has. Submit with that package in "
                    f"requirements= or, if it is pure Python, with modules=[{name!r}]."
                )

    def _check_arguments(self, reader: FrameType) -> None:
        is_parser = _get_module_name(reader).partition(".")[0] in _PARSER_PACKAGES
        caller = _find_caller(_PARSER_PACKAGES | sys.stdlib_module_names) if is_parser else reader
        if _is_user_frame(caller) and not (self._tolerates_arguments or self._tolerate_lookup()):
            self.refuse_analysis(
                "it reads the command line, which is not sent. Parse it at the top level of the script, or of a "
                "module that the script imports, and let the analysis use the result."
            )

    def check_opened_path(self, path: Any) -> None:
        if (other_path := self.directory.find_ambiguous_path(path)) is None or _is_livehist_frame(_find_caller()):
            return
        if not self._tolerate_lookup():
            self.refuse_analysis(
                f"it opens {other_path}, but another file was shipped under that name: a worker has one directory for "
                "the working directory and all modules. Rename one of the files, and ship both with files=."
            )

    def check_variable(self, name: str) -> None:
        if name in self._withheld_names and (frame := _find_caller(_ACCESSOR_MODULES)) is not None:
            is_standard = _get_module_name(frame).partition(".")[0] in ("livehist", *sys.stdlib_module_names)
            if _is_user_frame(frame) or not (is_standard or MACHINE_VARIABLE.fullmatch(name)):
                self._refuse_variable(name, frame)

    def check_environment_copy(self, command: str = "") -> None:
        """A lookup in a copy or in a subprocess is undetectable, so refuse each variable that the analysis mentions."""
        if _is_user_frame(frame := _find_caller()):
            for name in sorted(self._mentioned_names | self._find_variable_names(command)):
                if name not in os.environ:
                    self._refuse_variable(name, frame)

    def check_command(self, command: str) -> None:
        """A subprocess may look for each file that its command names."""
        self.check_environment_copy(command)
        for word in re.findall(r"[\w+@-]*[./][\w./+@-]*", command):
            if not posix.access(word, os.F_OK):
                self.check_missing_path(word)

    def check_missing_path(self, path: Any) -> None:
        relative_path = self.directory.find_withheld_path(path, lambda: _is_user_frame(_find_caller()))
        if relative_path is None or relative_path in self._source_names:
            return
        if _is_copy_destination(path):
            return
        if self._tolerate_lookup():
            self.missing_paths[relative_path] = None
        elif (frame := _find_running_import()) is None or _is_user_frame(frame):  # Libraries look for their settings.
            is_module = relative_path.endswith(".py") and not relative_path.startswith(("/", "../"))
            option = f"modules={[get_module_name(relative_path)]}" if is_module else f"files={[relative_path]}"
            self.refuse_analysis(
                f"it looks for {os.fsdecode(path)}, but {relative_path} was not shipped. Submit with {option}, and "
                "use a path that is relative to the working directory or to a module, or the base name of a file "
                "that is outside both."
            )

    def tolerate_missing_directory(self, path: Any, error: OSError) -> bool:
        """Return whether an import may ignore the `error` of creating `path`, as for plots that only the client saves.

        That is so for the client's directories in read-only ones, unless the code may have a fallback for that error.
        A later use of such a directory is refused like any lookup.
        """
        absolute_path = os.path.abspath(os.fsdecode(path))
        if error.errno != errno.EROFS and os.path.dirname(absolute_path) not in self._missing_directories:
            return False
        is_withheld = not _may_catch_error() and self.directory.find_withheld_path(path, lambda: True) is not None
        if is_tolerated := is_withheld and self._tolerate_lookup():
            self._missing_directories.add(absolute_path)
        return is_tolerated

    def list_withheld_names(self, directory: Any) -> list[str]:
        """Return the names that a listing of `directory` has only on the client, unless livehist itself lists it."""
        if _is_livehist_frame(_find_caller()):
            return []
        if self.directory.is_private_ancestor(directory):
            self.check_missing_path(os.path.join(directory, "*"))
        self.directory.expand_package_links()
        return self.directory.list_withheld_names(directory)

    @functools.cached_property
    def _mentioned_names(self) -> set[str]:
        texts = [text for _, text, _ in pickletools.genops(self._open_pickle().read()) if isinstance(text, str)]
        return self._find_variable_names("\n".join([*texts, *self.directory.iter_shipped_texts()]))

    def _find_variable_names(self, text: str) -> set[str]:
        """Return the withheld variables whose name, or a prefix of it such as "CUT_", is a word of `text`."""
        words = set(re.findall(r"\w+", text))
        prefixes = tuple(word for word in words if word.endswith("_") and word.strip("_"))
        names = (name for name in self._withheld_names if name in words or name.startswith(prefixes))
        return {name for name in names if not MACHINE_VARIABLE.fullmatch(name)}

    def _tolerate_lookup(self) -> bool:
        frame = _find_running_import()
        is_tolerated = frame is not None and _get_module_name(frame) in self._imported_modules
        self.tolerated_lookup_count += is_tolerated
        return is_tolerated

    def _refuse_variable(self, name: str, caller: FrameType | None) -> None:
        self._missed_variables.add(name)
        if not (_is_user_frame(caller) and self._tolerate_lookup()):
            self.refuse_analysis(
                f"the environment variable {name} is set on the client, but the query does not declare it. Pass "
                f"environment={{{name!r}: os.environ[{name!r}]}} (--env {name}) to send it, "
                f"or environment={{{name!r}: None}} (--unset-env {name}) to leave it unset."
            )

    def refuse_analysis(self, message: str) -> NoReturn:
        self._error = AnalysisRefusedError(message)
        raise self._error from None
