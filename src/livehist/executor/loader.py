"""The executor's side of code shipping: it loads the analysis once, and resets its state before each chunk."""

import ast
import functools
import gc
import importlib.util
import linecache
import pickle
import sys
import warnings
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from importlib.machinery import ExtensionFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any

from livehist.analysis_state.frozen_values import FrozenValueWatch, compute_current_keys
from livehist.analysis_state.function_caches import FunctionCaches
from livehist.analysis_state.global_generators import (
    get_global_state,
    seed_global_generators,
    set_client_digests,
    take_explicit_seeds,
)
from livehist.analysis_state.import_check import ImportCheck
from livehist.analysis_state.import_hook import ImportHook
from livehist.analysis_state.object_graph import LibraryObjects
from livehist.analysis_state.repeated_imports import undo_repeated_changes
from livehist.analysis_state.state_records import (
    GeneratorRecord,
    MappingRecord,
    Record,
    SetRecord,
    SettingRecord,
    create_process_records,
    list_changed_keys,
)
from livehist.analysis_state.state_snapshot import StateOrigin, StateSnapshot
from livehist.analysis_state.withheld_inputs import WithheldInputGuard
from livehist.analysis_state.working_directory import WorkingDirectory
from livehist.environment.pandas_options import set_changed_options
from livehist.executor.protocol import ANALYSIS_FILE, FILES_DIRECTORY, PIECES_DIRECTORY
from livehist.executor.splitting import call_unmonitored
from livehist.migrations.executor import decode_artifact, select_legacy_rules
from livehist.shipping.behaviors import list_behavior_data
from livehist.shipping.client_caches import ClientCache
from livehist.shipping.iterated_sets import reorder_module_sets
from livehist.shipping.local_modules import has_shared_libraries
from livehist.shipping.module_changes import list_changed_variables
from livehist.shipping.pieces import PIECE_BYTES
from livehist.shipping.process_settings import apply_call_settings, raises_warnings
from livehist.shipping.query_environment import QueryEnvironment
from livehist.shipping.unpickling import AnalysisUnpickler
from livehist.system.garbage_collection import pause_garbage_collection
from livehist.system.mapped_files import map_files

_IMPORT_SEED = bytes(16)


class AnalysisLoader:
    """Loads the analysis in `code_directory` into this process, which must never load another.

    `analysis` and `snapshot` are valid after `reset_state`.
    """

    def __init__(
        self,
        code_directory: Path,
        environment: QueryEnvironment,
        working_directory: WorkingDirectory,
        library_objects: LibraryObjects,
        has_client_secret: bool,
    ) -> None:
        self._analysis: Any = None
        self.snapshot = StateSnapshot(library_objects)
        self.artifact = decode_artifact((code_directory / ANALYSIS_FILE).read_bytes())
        legacy_rules = select_legacy_rules(self.artifact, environment)
        self._pieces_directory = code_directory / PIECES_DIRECTORY
        self._open_pickle = functools.partial(self.artifact.open_pickle, self._pieces_directory)
        self._working_directory = working_directory
        self._library_objects = library_objects
        self._import_hook = ImportHook(
            code_directory / FILES_DIRECTORY, self._observe_import, environment.module_layouts
        )
        self.input_guard = WithheldInputGuard(
            environment, working_directory, self.artifact, self._open_pickle, legacy_rules.unchecked_modules
        )
        directories = [code_directory / FILES_DIRECTORY, working_directory.path]
        has_other_secret = not (has_client_secret or legacy_rules.refills_sets)
        self._import_check = ImportCheck(self.artifact, directories, self.input_guard, has_other_secret)
        self.function_caches = FunctionCaches(self._import_check, self.input_guard)
        self._package_names = {name for name in self.artifact.libraries if name not in sys.modules}
        self._package_names -= sys.stdlib_module_names
        self._replaced_classes = legacy_rules.replaced_classes
        self._set_orders, self._module_set_orders = environment.set_orders, environment.module_set_orders
        self._pickled_layouts = environment.pickled_layouts
        SetRecord.is_refilled = legacy_rules.refills_sets
        self._call_settings, self._process_records = environment.call_settings, list[Record]()
        set_client_digests(environment.generator_digests)
        self._seed = _IMPORT_SEED
        self._changed_records: list[Record] | None = None
        self._has_reported_reload = False
        self._frozen_values = FrozenValueWatch()
        self._stale_function: str | None = None
        for filename, lines in self.artifact.source_lines.items():
            all_lines = [lines.get(number, "\n") for number in range(1, max(lines) + 1)]
            linecache.cache[filename] = (0, None, all_lines, filename)

    @property
    def analysis(self) -> Callable[[Any], Any]:
        """The loaded callable, with the client's settings for the duration of each call."""

        def call_analysis(events: Any) -> Any:
            unchanged_records = [record for record in self._process_records if not record.has_changed()]
            with apply_call_settings(self._call_settings), ExitStack() as restorations:
                for record in filter(lambda record: record.has_changed(), unchanged_records):  # No change of a chunk.
                    restorations.callback(setattr, record, "saved", record.saved)
                    record.saved = record.read_contents()
                return call_unmonitored(self._analysis, events)  # Otherwise this frame would exempt it from splits.

        return call_analysis if self._call_settings else self._analysis

    def list_changed_records(self) -> list[Record]:
        """Return what the last call of `analysis`, which must have ended, has changed."""
        if self._changed_records is None:
            self._changed_records = self.snapshot.list_changed_records()
        return self._changed_records

    def has_changed_state(self) -> bool:
        """Return whether the last call may have left anything for the next one, other than a setting of the process."""
        has_changes = not all(isinstance(record, SettingRecord) for record in self.list_changed_records())
        return bool(has_changes or self.snapshot.problem or self.function_caches.list_changed_values())

    def list_changed_values(self) -> list[Any]:
        contents = [record.read_contents() for record in self.list_changed_records()]
        return [*contents, *self.function_caches.list_changed_values()]

    def reset_streams(self, seed: bytes | None = None) -> None:
        """Like `reset_state`, but keep all changes except the random numbers that were drawn."""
        self._seed = seed or self._seed
        self.snapshot.restore_state(())
        self._start_streams()

    def has_drawn_numbers(self) -> bool:
        """Return whether the last call has drawn random numbers, and start the streams again."""
        changed_records, end_states = self._changed_records, self.dump_streams()
        self.reset_streams()
        self._changed_records = changed_records
        return end_states != self.dump_streams()

    def dump_streams(self, generators: Iterable[Any] = ()) -> list[bytes]:
        """Return the count of unseeded generators, then the states of the global ones, `generators` and all others.

        The analysis's own are last, since a call may add to them.
        """
        *states, count = get_global_state()
        states += [
            item.read_contents() for item in (*map(GeneratorRecord, generators), *self.snapshot.generator_records)
        ]
        return [pickle.dumps(state) for state in (count, *states)]

    def has_used_stale_code(self) -> bool:
        """Return whether the last call may have run numba code with the globals of an earlier one.

        From then on, `reset_state` loads the analysis again, so each call compiles with its own values.
        """
        if self._stale_function is not None:
            return False
        self._stale_function = self._frozen_values.find_stale_function(bool(self.list_changed_records()))
        return self._stale_function is not None

    def reset_state(self, seed: bytes) -> None:
        """Give the analysis and its modules the state that they had when loaded, and mix `seed` into generators."""
        self._seed = seed
        self.snapshot.restore_state(self.list_changed_records())
        for name, module in self._import_hook.list_shipped_modules().items():
            if vars(module) not in self.snapshot:
                self.snapshot.problem = f"the import of {name} was not observed, for example in another thread"
        if self._stale_function is not None:
            self.snapshot.problem = f"the numba function {self._stale_function} reads a variable that chunks modify"
        if self._analysis is None or self.snapshot.problem is not None:
            if self._analysis is not None and not self._has_reported_reload:
                self._has_reported_reload = True
                message = f"livehist: the analysis's modules are imported again for each chunk: {self.snapshot.problem}"
                print(message, file=sys.stderr)
            with pause_garbage_collection():
                self._load_analysis()
        self._prepare_call(keeps_changes=False)

    def restore_records(self, kept_records: Container[Record]) -> None:
        """Like `reset_state`, but keep the changes to `kept_records`, and those that only loading again would undo."""
        self.snapshot.restore_state(record for record in self.list_changed_records() if record not in kept_records)
        self._prepare_call(keeps_changes=True)

    def _prepare_call(self, keeps_changes: bool) -> None:
        self.function_caches.start_chunk(self.snapshot, int.from_bytes(self._seed), keeps_changes)
        self._start_streams()

    def _start_streams(self) -> None:
        self._changed_records = None
        self.function_caches.start_call()
        self._working_directory.enter_directory()
        seed_global_generators(self._seed)
        self.snapshot.seed_generators(int.from_bytes(self._seed))
        take_explicit_seeds()

    def _load_analysis(self) -> None:
        self.function_caches.start_load()
        previous_snapshot = self.snapshot
        self._analysis, self.snapshot = None, StateSnapshot(self._library_objects)
        self._working_directory.enter_directory()
        seed_global_generators(_IMPORT_SEED)
        for name in self._import_hook.list_shipped_modules():
            del sys.modules[name]
        with self.input_guard.tolerate_imports():
            self._import_check.import_modules()
        reorder_module_sets(self._module_set_orders)
        undo_repeated_changes(previous_snapshot, self._import_check.package_names)
        self._set_pandas_options()
        unpickler = AnalysisUnpickler(
            self._open_pickle(), self._replaced_classes, self._set_orders, self._pickled_layouts, self._map_buffers()
        )
        compiled_keys = compute_current_keys()
        analysis = unpickler.load()
        self._import_check.check_compiled_functions(compiled_keys)
        caches: list[ClientCache] = unpickler.load() if self.artifact.has_cache_entries else []
        self.function_caches.finish_load(caches)
        self._extend_snapshot(analysis, [result.values for cache in caches for _, result in cache.results])
        self._process_records = create_process_records()
        self.snapshot.origins |= dict.fromkeys(self._process_records, StateOrigin.MODULE)
        if not self._has_reported_reload:
            gc.freeze()  # The state lasts as long as the process.
        self._working_directory.accept_files()
        self._analysis = analysis

    def _map_buffers(self) -> list[memoryview]:
        if not (paths := [self._pieces_directory / digest for digest in self.artifact.buffer_digests]):
            return []
        content = map_files(paths, PIECE_BYTES)
        return [content[start:stop] for start, stop in self.artifact.buffer_ranges]

    def _set_pandas_options(self) -> None:
        if self.artifact.pandas_options and importlib.util.find_spec("pandas"):
            importlib.import_module("pandas")
            set_changed_options({key: ast.literal_eval(text) for key, text in self.artifact.pandas_options.items()})

    def _list_package_modules(self) -> dict[str, ModuleType]:
        """Return the modules of the installed packages that the analysis imports and whose whole state is reset.

        The state of a package with extension modules is partly out of reach, and resetting the rest could corrupt it.
        """
        modules: dict[str, ModuleType] = {}
        for package_name in (self._package_names | self._import_hook.local_package_names) & sys.modules.keys():
            members = {
                name: module
                for name, module in sys.modules.copy().items()
                if name.partition(".")[0] == package_name and isinstance(module, ModuleType)
            }
            loaders = (vars(item).get("__loader__") for item in members.values())
            if not (
                any(isinstance(item, ExtensionFileLoader) for item in loaders) or has_shared_libraries(package_name)
            ):
                modules |= members
        return modules

    def _extend_snapshot(self, analysis: Any, cached_values: Iterable[Any] = ()) -> None:
        snapshot = self.snapshot
        packages, shipped_modules = self._list_package_modules(), self._import_hook.list_shipped_modules()
        self._library_objects.add_modules(excluded_names=[*packages, *shipped_modules])
        package_values, module_values = (
            [value for module in modules.values() for value in snapshot.add_namespace(vars(module), origin)]
            for modules, origin in ((packages, StateOrigin.PACKAGE), (shipped_modules, StateOrigin.MODULE))
        )
        snapshot.add_values(package_values, StateOrigin.PACKAGE)
        for variable in list_changed_variables(analysis) if self._analysis is None else ():
            owner, name = variable.find_owner()
            snapshot.client_bindings.add((id(owner if isinstance(owner, type) else vars(owner)), name))
            snapshot.add_values([variable.get_value()], StateOrigin.CLIENT)
        snapshot.add_values(cached_values, StateOrigin.CLIENT)
        snapshot.add_values(module_values, StateOrigin.MODULE)
        snapshot.add_values([analysis], StateOrigin.INSTANCE)
        for behavior, key in list_behavior_data() if self._analysis is None else ():
            snapshot.client_bindings.add((id(behavior), key))
            snapshot.add_values([behavior[key]], StateOrigin.CLIENT)
        library_names = {"__main__", "builtins", *self.artifact.libraries} - packages.keys()
        snapshot.add_library_attributes(sys.modules[name] for name in sorted(library_names) if name in sys.modules)

    @contextmanager
    def _observe_import(self, name: str) -> Iterator[None]:
        """Make the effects of an import during a chunk part of the initial state, since no later chunk repeats it."""
        if self._analysis is None:
            yield
            return
        snapshot = self.snapshot
        earlier_changes, random_state = snapshot.read_changes(), pickle.dumps(get_global_state())
        generator_count = len(snapshot.generator_records)
        # The client may have imported the module before it turned warnings into errors.
        with warnings.catch_warnings(action="ignore") if raises_warnings(self._call_settings) else nullcontext():
            yield
        for record, contents in snapshot.read_changes().items():
            if record not in earlier_changes:
                record.saved = contents
            elif isinstance(record, MappingRecord):
                keys = list_changed_keys(earlier_changes[record], contents)
                record.saved |= {key: contents[key] for key in keys if key in contents}
        self._extend_snapshot(self._analysis)
        has_new_generators = snapshot.seed_generators(int.from_bytes(self._seed), generator_count)
        if name in self._import_hook.shipped_names:
            if has_new_generators or random_state != pickle.dumps(get_global_state()):
                snapshot.problem = f"{name} uses random numbers, and is imported inside a function"
            elif any(
                snapshot.origins[record] is not StateOrigin.CLIENT and record.owner is not sys.getrecursionlimit
                for record in earlier_changes  # A cached function raises the recursion limit while it runs.
            ):
                snapshot.problem = f"{name} is imported inside a function, after a change to another module"
