"""The ways to name a data set's files: globs, lists, {path: tree}, text file lists and coffea filesets."""

import glob
import hashlib
import json
import os
import re
import urllib.parse
import warnings
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from livehist.errors import InvalidRequestError, RegistrationError
from livehist.events.wildcards import resolve_parent_directories, translate_brackets, unescape_wildcards
from livehist.file_service.patterns import is_absolute, is_explicit_path
from livehist.model.files import FileListVersion, FilePattern, is_url
from livehist.model.metadata import encode_metadata
from livehist.model.urls import strip_credentials

TEXT_LIST_SUFFIXES = (".txt", ".list", ".lst", ".dat")
MAX_LIST_BYTES = 512 << 20

_MISTAKEN_TREE_KEYS = frozenset({"tree", "tree_name", "treeName", "object_path"})
_COMMENT = re.compile(r"(^|\s)#.*")
_FILE_URL = re.compile(r"file:(?://(?:localhost(?=/))?)?(.+)")
_URL_WITH_TREE = re.compile(
    r"(\w+://[^#]+?(?:\.root(?:\.\d+)?|\?[\w.&-]+=[^#]*|(?=\?#)))\??#(.+)"
)  # As in `TChain::Add`.
_PATH_WITH_TREE = re.compile(r"(.+\.root(?:\.\d+)?):([^:]+)")


class DatasetSpec(NamedTuple):
    patterns: list[FilePattern]
    metadata: dict[str, Any]
    file_lists: Sequence[FileListVersion] = ()


def check_metadata(dataset: object, metadata: Mapping[str, Any] | None) -> dict[str, Any]:
    if not isinstance(dataset, str):
        raise InvalidRequestError(f"the name of a data set must be a string, not {dataset!r}")
    try:
        return msgspec.msgpack.decode(msgspec.msgpack.encode(encode_metadata(metadata or {})), type=dict[str, Any])
    except (TypeError, OverflowError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidRequestError(
            f"the metadata of data set {dataset!r} must be a dict with string keys that holds only "
            f"numbers, strings, lists, tuples, sets, dicts and numpy arrays: {error}"
        ) from error


def add_local_path(item: FilePattern) -> FilePattern:
    """Add the absolute form of a relative pattern whose first component exists in the working directory."""
    if item.pattern.startswith("/"):
        return item
    pattern = item.pattern if is_explicit_path(item.pattern) else os.path.normpath(item.pattern)
    if is_absolute(pattern) or not glob.glob(translate_brackets(pattern.partition("/")[0])):
        return item
    path = resolve_parent_directories(os.path.join(glob.escape(os.getcwd()), pattern))
    if is_explicit_path(pattern) and any(glob.iglob(translate_brackets(path), recursive=True)):
        return replace(item, pattern=path, local_path=None)
    return replace(item, local_path=path)


def has_suffix(source: object, suffixes: str | tuple[str, ...]) -> bool:
    return isinstance(source, str | os.PathLike) and strip_credentials(os.fspath(source)).lower().endswith(suffixes)


def _read_text(source: str | os.PathLike[str]) -> str:
    if is_url(os.fspath(source)):
        raise RegistrationError(f"file list {strip_credentials(os.fspath(source))} must be a local file; download it")
    path = Path(source).expanduser()
    try:
        if path.stat().st_size > MAX_LIST_BYTES:
            raise InvalidRequestError(f"file list {path} exceeds the limit of {MAX_LIST_BYTES} bytes")
        return path.read_text(encoding="utf-8-sig")
    except UnicodeError as error:
        raise RegistrationError(f"file list {path} must be saved as UTF-8: {error}") from error
    except OSError as error:
        raise RegistrationError(f"cannot read file list {path}: {error.strerror}") from error


def _read_text_list(path: str | os.PathLike[str]) -> list[str]:
    lines = (_COMMENT.sub("", line).strip().rstrip(",").strip("\"'") for line in _read_text(path).splitlines())
    if not (patterns := [line for line in lines if line]):
        raise RegistrationError(f"file list {path} names no file")
    return patterns


def _build_json_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    result: dict[str, Any] = {}
    for key, value in pairs:
        if result.setdefault(key, value) is not value and result[key] != value:
            raise ValueError(f"key {key!r} appears twice with different values")
    return result


def _load_source(source: Any) -> Any:
    """Replace the path of a JSON file, or one of coffea's pydantic models, by plain containers."""
    if has_suffix(source, ".json"):
        text = _read_text(source)
        try:
            return json.loads(text, object_pairs_hook=_build_json_object)
        except (ValueError, RecursionError) as error:
            raise RegistrationError(f"cannot parse {source} as JSON: {error}") from error
    return source.model_dump() if hasattr(source, "model_dump") else source


def _describe_list(path: str | os.PathLike[str], name: str, content: Any) -> FileListVersion:
    """`content` is parsed, so neither a comment nor the entry of another data set changes the digest."""
    entry = content.get(name, content) if isinstance(content, Mapping) else content
    digest = hashlib.sha256(json.dumps(entry).encode()).digest()
    location = resolve_parent_directories(glob.escape(str(Path(path).expanduser().absolute())))
    return FileListVersion(os.fsencode(unescape_wildcards(location)), name, digest)


def _add_json_list(specification: DatasetSpec, name: str, source: Any, content: Any) -> DatasetSpec:
    """`content` is what `_load_source` has returned for `source`."""
    if not has_suffix(source, ".json"):
        return specification
    return specification._replace(file_lists=[*specification.file_lists, _describe_list(source, name, content)])


def check_file_lists(dataset: str, versions: Iterable[FileListVersion]) -> None:
    """Raise `RegistrationError` if a list differs from its version. It may have been reused for another data set."""
    for version in versions:
        if not os.path.exists(path := os.fsdecode(version.path)):
            message = f"file list {path} is not on this machine, so the refresh repeats the patterns that it had"
            warnings.warn(message, RuntimeWarning, stacklevel=3)
            continue
        content = _load_source(path) if has_suffix(path, ".json") else _read_text_list(path)
        if _describe_list(path, version.name, content).digest != version.digest:
            raise RegistrationError(
                f"file list {path} has changed since data set {dataset!r} was registered; register the data set again "
                "to use its present content, or refresh with ignore_file_lists to repeat its previous patterns"
            )


def _parse_path(path: str, tree: str) -> FilePattern:
    if file_url := _FILE_URL.fullmatch(path):
        path = urllib.parse.unquote(file_url[1])
    match = _URL_WITH_TREE.fullmatch(path) or _PATH_WITH_TREE.fullmatch(path)
    return FilePattern(os.path.expanduser(match[1] if match else path), match[2] if match else tree)


def _check_steps(path: str, specification: Mapping[str, Any]) -> None:
    """Refuse coffea `steps` that may select a part of the file, since a data set consists of whole files."""
    if (steps := specification.get("steps")) is not None:
        steps = [steps] if steps and isinstance(steps[0], int) else sorted(steps)
        if [*(start for start, _ in steps), specification.get("num_entries")] != [0, *(stop for _, stop in steps)]:
            raise InvalidRequestError(
                f"the steps of {strip_credentials(path)} do not cover entries 0 to num_entries; "
                "a data set consists of whole files"
            )


def _parse_file_entry(path: str, value: Any, tree: str) -> FilePattern:
    if isinstance(value, Mapping):
        _check_steps(path, value)
        value = value.get("object_path")
    if not isinstance(value, str | None):
        raise InvalidRequestError(f"the tree of {strip_credentials(path)} must be a string, not {value!r}")
    return _parse_path(path, value or tree)


def _parse_item(name: str, item: Any, tree: str, file_lists: list[FileListVersion]) -> list[FilePattern]:
    """If `item` is a text file list, append its version to `file_lists`."""
    if isinstance(item, FilePattern):
        return [item]
    if isinstance(item, Mapping):
        return [_parse_file_entry(str(path), value, tree) for path, value in item.items()]
    if not isinstance(item, str | os.PathLike):
        raise InvalidRequestError(f"a file pattern must be a string or a path, not {type(item).__name__}")
    paths = [os.fspath(item)]
    if has_suffix(item, TEXT_LIST_SUFFIXES):
        file_lists.append(_describe_list(item, name, paths := _read_text_list(item)))
    return [_parse_path(path, tree) for path in paths]


def _override_trees(files: Any, tree: str) -> Any:
    if not isinstance(files, Mapping):
        return files
    return {
        path: {**value, "object_path": tree} if isinstance(value, Mapping) else tree for path, value in files.items()
    }


def _parse_entry(name: str, source: Any, tree: str) -> DatasetSpec:
    """Parse the value of one data set in a fileset."""
    content = files = _load_source(source)
    metadata, mistaken_items, file_lists = None, [], list[FileListVersion]()
    if isinstance(files, Mapping) and "files" in files:
        mistaken_items = [(key, files[key]) for key in sorted(_MISTAKEN_TREE_KEYS.intersection(files))]
        files, tree, metadata = files["files"], files.get("treename") or tree, files.get("metadata")
    if not isinstance(tree, str) or not isinstance(metadata, Mapping | None):
        raise InvalidRequestError(f"data set {name!r} needs a string as its tree and a mapping as its metadata")
    is_sequence = isinstance(files, Iterable) and not isinstance(files, str | Mapping)
    items = files if is_sequence else [files]
    patterns = [pattern for item in items for pattern in _parse_item(name, item, tree, file_lists)]
    if not patterns:
        raise RegistrationError(f"data set {name!r} names no file")
    for key, value in mistaken_items:
        if value != tree and any(item.tree != value for item in patterns):
            raise InvalidRequestError(f"data set {name!r} has the key {key!r}, but its tree belongs in 'treename'")
    return _add_json_list(DatasetSpec(patterns, dict(metadata or {}), file_lists), name, source, content)


def _is_fileset(source: Any) -> bool:
    if not isinstance(source, Mapping) or "files" in source:
        return False
    return any("files" in value if isinstance(value, Mapping) else isinstance(value, list) for value in source.values())


def parse_fileset(fileset: Any, tree: str = "Events") -> dict[str, DatasetSpec]:
    """Parse a coffea fileset, or the JSON file at that path. `tree` applies where the fileset names none."""
    content = _load_source(fileset)
    if not isinstance(content, Mapping) or not content:
        raise InvalidRequestError("a fileset must be a non-empty mapping from data set names to their files")
    return {
        name: _add_json_list(_parse_entry(name, files, tree), name, fileset, content) for name, files in content.items()
    }


def parse_runner_fileset(fileset: Any, treename: str | None) -> dict[str, DatasetSpec]:
    """As in coffea's `Runner`, an entry's "treename", or else `treename`, overrides the trees of its files."""

    def apply_treename(entry: Any) -> Any:
        if isinstance(entry := _load_source(entry), Mapping) and "files" in entry:
            tree = entry.get("treename", treename)
            if tree or isinstance(entry["files"], Mapping):  # coffea then knows the trees, and ignores other keys.
                entry = {key: value for key, value in entry.items() if key not in _MISTAKEN_TREE_KEYS}
            return {**entry, "files": _override_trees(entry["files"], tree)} if tree else entry
        return _override_trees(entry, treename) if treename else entry

    if isinstance(fileset := _load_source(fileset), Mapping):
        fileset = {name: apply_treename(entry) for name, entry in fileset.items()}
    return parse_fileset(fileset, treename or "Events")


def parse_dataset(name: str, source: Any, tree: str = "Events") -> DatasetSpec:
    """Parse the `patterns` argument of `Client.register_dataset`. Of a fileset, take the entry called `name`."""
    if isinstance(source, DatasetSpec):
        return source
    content = entry = _load_source(source)
    if _is_fileset(content):
        if name not in content and len(content) > 1:
            raise InvalidRequestError(f"the fileset has no data set {name!r}, only {', '.join(map(repr, content))}")
        entry = content[name] if name in content else next(iter(content.values()))
    return _add_json_list(_parse_entry(name, entry, tree), name, source, content)
