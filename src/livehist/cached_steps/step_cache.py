"""An executor's side of `livehist.cached`: it looks a call up, or runs it and stores its result."""

import functools
import hashlib
import pickle
import sys
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from types import FunctionType
from typing import Any, Protocol

import awkward as ak

from livehist.analysis_state.function_caches import FunctionCaches
from livehist.analysis_state.global_generators import compute_seed
from livehist.analysis_state.withheld_inputs import WithheldInputGuard
from livehist.cached_steps.array_inputs import ArrayInputs
from livehist.cached_steps.decorator import intercept_steps
from livehist.cached_steps.step_keys import (
    CacheComparison,
    CodeContext,
    StepHasher,
    compute_definitions_digest,
    list_library_changes,
    list_patched_methods,
    list_unpickled_names,
    list_user_behaviors,
    list_user_overloads,
)
from livehist.cached_steps.step_results import dump_result, index_shared_objects, load_result
from livehist.events.lazy_record import LazyRecord
from livehist.events.run_sums import COLUMNS_ATTRIBUTE
from livehist.model.chunks import Chunk
from livehist.model.codec import encode
from livehist.model.files import FileRecord
from livehist.model.fileset_paths import FILESET_PATHS_FILE
from livehist.model.queries import Code, Usage
from livehist.shipping.local_modules import get_module_name
from livehist.shipping.query_environment import QueryEnvironment

MAX_ENTRY_BYTES = 60 << 20  # An entry is one message to the daemon.
_FACTORY_ATTRIBUTE = "@events_factory"
_DERIVED_ATTRIBUTES = frozenset({_FACTORY_ATTRIBUTE, "@form", "@buffer_key", COLUMNS_ATTRIBUTE})  # Of NanoEvents.


class StepStorage(Protocol):
    def load_entry(self, key: bytes) -> bytes:
        """Return no bytes if there is none."""

    def store_entry(self, key: bytes, content: bytes) -> None: ...


def _describe_file(file: FileRecord) -> object:
    friends = [(part.name, part.start, _describe_file(part.file)) for part in file.friends]
    return file.name, file.content_key, file.entries, friends


def _is_imported_module(path: str) -> bool:
    """Any other Python file may be a configuration, which a library loads by its path."""
    module = sys.modules.get(get_module_name(path)) if path.endswith(".py") else None
    return module is not None and str(vars(module).get("__file__")).endswith(path)


class _Call:
    """The arguments of one call, with each awkward array among them replaced by one whose use is observed."""

    def __init__(self, function: FunctionType, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> None:
        self.function = function
        self.inputs = ArrayInputs()
        self._argument_count = len(arguments)
        self._values: dict[Any, Any] = dict(enumerate(arguments)) | keywords
        self._descriptions = self._values.copy()
        self._originals = {name: value for name, value in self._values.items() if isinstance(value, ak.Array)}
        for name, array in self._originals.items():
            digest, self._values[name] = self.inputs.observe_array(array, (name,))
            attributes = {key: item for key, item in array.attrs.items() if key not in _DERIVED_ATTRIBUTES}
            behaviors = list_user_behaviors(array.behavior or {}), list_patched_methods(array.behavior or {})
            self._descriptions[name] = ak.Array, digest, attributes, behaviors, self._describe_references(array, name)
        self._layouts = {name: self._values[name].layout for name in self._originals}

    def _describe_references(self, array: ak.Array, name: Any) -> Any:
        """NanoEvents resolve `jet.matched_gen` and their metadata in the chunk's events, which may have changed."""
        if (factory := array.attrs.get(_FACTORY_ATTRIBUTE)) is None:
            return None
        record = factory.events().layout
        fields = sorted(record.lazy_fields.assigned_names) if isinstance(record, LazyRecord) else record.fields
        digests = [self.inputs.observe_layout(record.content(field), ("events", name, field))[0] for field in fields]
        return type(factory._schema), record.parameters, fields, digests

    def compute_key(self, context: CodeContext) -> tuple[bytes, dict[Any, Any]]:
        """Also return the objects that a result shares with the arguments and the code."""
        hasher = StepHasher(context)
        parts = [self.function, self._descriptions, list_user_behaviors(ak.behavior), list_library_changes()]
        key = hasher.compute_digest([*parts, list_patched_methods(ak.behavior), list_user_overloads()])
        return key, index_shared_objects(self._originals.values(), hasher.user_classes)

    def call_function(self) -> Any:
        values = self._values.copy()
        arguments = [values.pop(index) for index in range(self._argument_count)]
        try:
            return self.function(*arguments, **values)
        finally:
            for name in self.list_assigned_arrays():
                self._originals[name].layout = self._values[name].layout

    def list_assigned_arrays(self) -> list[Any]:
        return [name for name, layout in self._layouts.items() if self._values[name].layout is not layout]


class StepCache:
    """`directories` hold the shipped files."""

    def __init__(
        self, storage: StepStorage, environment: QueryEnvironment, directories: list[str], streams: FunctionCaches
    ) -> None:
        self._storage = storage
        self._environment = environment
        self._directories = directories
        self._streams = streams
        self._comparison = CacheComparison(lambda value: StepHasher(self._context).compute_digest(value))
        self._context: CodeContext
        self._usage = Usage()
        self._query_key = b""
        self._reported_notes: set[str] = set()

    def intercept_steps(self, code: Code, chunk: Chunk, usage: Usage) -> AbstractContextManager[None]:
        """Serve the steps of one call of the analysis, and count them in `usage`. An executor has only one `code`."""
        self._usage = usage
        return intercept_steps(functools.partial(self._run_step, code, chunk, Counter()))

    def _prepare_keys(self, code: Code) -> None:
        """A step may open any shipped file. A worker forgets all entries at a restart, so its libraries are fixed."""
        files = [item for item in code.files if item[0] != FILESET_PATHS_FILE]  # A step gets its path as an argument.
        data_files = [item for item in files if not _is_imported_module(item[0])]
        environment = self._environment
        settings = environment.variables, environment.time_zone, environment.call_settings, environment.file_times
        self._query_key = hashlib.sha256(encode([data_files, settings, code.requirements, code.hash_secret])).digest()
        names = {get_module_name(path) for path, _ in code.files if path.endswith(".py")}
        code_digest = hashlib.sha256(encode([code.function_digest, files])).digest()
        assert WithheldInputGuard.current is not None
        self._context = CodeContext(
            self._directories,
            names,
            code_digest,
            self._comparison.list_modified_entries,
            WithheldInputGuard.current.opened_files,
        )

    def _run_step(
        self,
        code: Code,
        chunk: Chunk,
        call_counts: Counter[str],
        function: FunctionType,
        arguments: tuple[Any, ...],
        keywords: dict[str, Any],
    ) -> Any:
        """The random streams depend on neither the key nor the cache, so all machines draw the same numbers."""
        if not self._query_key:
            self._prepare_keys(code)
        call_counts[name := function.__qualname__] += 1
        label = compute_seed(chunk) + f"{name} {call_counts[name]}".encode(errors="replace")
        enter_streams = functools.partial(self._streams.replace_streams, label)
        try:
            call = _Call(function, arguments, keywords)
            with enter_streams():
                initial_state, (call_key, shared_objects) = (
                    self._streams.dump_random_state(),
                    call.compute_key(self._context),
                )
        except Exception as error:
            self._report_note(name, f"it refers to a value that cannot be hashed ({error!s:.200})")
            with enter_streams():
                return function(*arguments, **keywords)
        key = hashlib.sha256(
            self._query_key + call_key + encode((_describe_file(chunk.file), chunk.start, chunk.stop))
        ).digest()
        random_key = hashlib.sha256(key + initial_state).digest()  # For a call that draws numbers.
        for content in filter(None, map(self._storage.load_entry, (key, random_key))):
            trace, stamps, definitions, result_content = pickle.loads(content)
            is_unchanged = self._context.opened_files.adopt_stamps(stamps) and self._matches_definitions(*definitions)
            if is_unchanged and call.inputs.matches_trace(trace):
                self._usage.step_hit_count += 1
                return load_result(result_content, shared_objects)
        with enter_streams():
            result = call.call_function()
            key = key if self._streams.dump_random_state() == initial_state else random_key

        def has_side_effects() -> bool:
            with enter_streams():
                return (
                    bool(call.list_assigned_arrays())
                    or call.inputs.has_changed()
                    or call.compute_key(self._context)[0] != call_key
                )

        return self._store_result(key, call, result, shared_objects, has_side_effects)

    def _matches_definitions(self, names: list[tuple[str, str]], digest: bytes) -> bool:
        try:
            return compute_definitions_digest(names, self._context) == digest
        except Exception:  # An edit has removed one of `names`.
            return False

    def _store_result(
        self,
        key: bytes,
        call: _Call,
        result: Any,
        shared_objects: Mapping[Any, Any],
        has_side_effects: Callable[[], bool],
    ) -> Any:
        """Return the result as a later query will load it, so that a hit cannot differ from a miss."""
        try:
            if has_side_effects():
                raise ValueError("it modifies an argument or a variable")
            result_content = dump_result(result, shared_objects)
            names, stamps = list_unpickled_names(self._context), self._context.opened_files.stamps
            definitions = names, compute_definitions_digest(names, self._context)
            content = pickle.dumps((call.inputs.build_trace(), stamps, definitions, result_content))
            if len(content) > MAX_ENTRY_BYTES:
                raise ValueError(f"its result for one chunk exceeds {MAX_ENTRY_BYTES >> 20} MiB")
            result = load_result(result_content, shared_objects)
        except MemoryError:
            raise
        except Exception as error:
            self._report_note(call.function.__qualname__, f"{error!s:.200}")
            return result
        self._storage.store_entry(key, content)
        self._usage.step_miss_count += 1
        return result

    def _report_note(self, name: str, reason: str) -> None:
        if name not in self._reported_notes:
            self._reported_notes.add(name)
            print(f"livehist: the results of {name} are not cached: {reason}", file=sys.__stderr__, flush=True)
