"""`run_local`: the sequential single-machine run that a cluster's result equals."""

import asyncio
import atexit
import functools
import itertools
import os
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter, OrderedDict
from collections.abc import Callable, Coroutine, Iterable, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any, Literal, TypeVar

import psutil
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.catalog.derived import PartGroup, check_trees
from livehist.catalog.empty_inputs import add_new_datasets, build_empty_chunks, list_empty_inputs
from livehist.catalog.file_lists import DatasetSpec, check_metadata
from livehist.catalog.replacement import Sources
from livehist.catalog.selections import (
    FilesByDataset,
    attach_friends,
    parse_entries,
    parse_friend_names,
    select_entries,
)
from livehist.environment.requirements import RequirementsArgument, load_requirements
from livehist.environment.resolver import Resolver
from livehist.environment.store import EnvironmentStore
from livehist.errors import IncompleteResultError, InvalidRequestError, OutputError, QueryFailedError, UnavailableError
from livehist.executor.protocol import FileLocation, RunSpec
from livehist.file_service.derived_store import DirectoryStore
from livehist.local.console import Console
from livehist.local.derived import (
    DEFAULT_DERIVED_DIRECTORY,
    check_omitted_skims,
    check_stale_datasets,
    export_datasets,
    load_friend,
    trace_sources,
)
from livehist.local.files import (
    Patterns,
    attach_existing_friends,
    describe_datasets,
    index_file,
    locate_file,
    locate_friends,
    parse_paths,
)
from livehist.local.splits import assign_splits
from livehist.model.chunks import DEFAULT_CHUNK_SIZE, PLAN_VERSION, SPLIT_VERSION, Chunk, ChunkPlan
from livehist.model.derived import PartsByTarget
from livehist.model.failures import explain_missing_chunk
from livehist.model.files import FileRecord, is_url
from livehist.model.queries import ChunkFailure, FailureKind, Job, Lock, QueryInfo, QueryOptions, Status, Usage
from livehist.model.view import Split, View
from livehist.outputs.encoding.partial_codec import Splits
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.shipping.bundle import PathArgument, build_bundle
from livehist.shipping.query_environment import Variables
from livehist.system.access_rules import get_user_cache_directory
from livehist.system.hash_secret import can_set_hash_secret, get_hash_secret
from livehist.worker.derived.executor_requests import combine_parts
from livehist.worker.derived.run_files import DerivedStorage
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.pool import ExecutorPool

T = TypeVar("T")

LOCAL_NAME = "local"
MAX_ATTEMPT_COUNT = 3
ENVIRONMENT_CACHE_BYTES = 10 << 30
_PACKET_CHUNK_COUNT = 16


class _LocalPool:
    """An `ExecutorPool` on its own thread, so that callers may be inside an event loop. It lasts until exit."""

    def __init__(self) -> None:
        self._directory = tempfile.TemporaryDirectory(prefix="livehist-", ignore_cleanup_errors=True)
        self.index_directory = str(Path(self._directory.name) / "index")
        self._artifacts_by_job: dict[str, Mapping[str, bytes]] = {}
        self._resolver = Resolver(package_index=None)
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, name="livehist-local", daemon=True).start()
        self._store = DirectoryStore(LOCAL_NAME, Path(self._directory.name, "derived"))
        self._pool = ExecutorPool(
            self._fetch_artifacts,
            node_name=LOCAL_NAME,
            slot_count=1,
            storage_roots=[self._store.root],
            derived_storage=DerivedStorage(self._store),
            environment_store=EnvironmentStore(
                get_user_cache_directory() / "environments", limit_bytes=ENVIRONMENT_CACHE_BYTES
            ),
            network=None,
            scratch_directory=self._directory.name,
            hidden_paths=[],
            account_owner=LOCAL_NAME,
            memory_limit_bytes=psutil.virtual_memory().total,
            idle_executors_per_slot=2,
            template_hash_secret=get_hash_secret() if can_set_hash_secret() else b"",
            shortens_calls=False,
            defers_warm_up=True,
        )
        atexit.register(self._close, os.getpid())
        self._run_coroutine(self._pool.start())

    def resolve_lock(self, requirements: RequirementsArgument) -> Lock:
        return self._run_coroutine(self._resolver.resolve_lock(load_requirements(requirements), LOCAL_NAME))

    def start_job(self, job: Job, artifacts: Mapping[str, bytes], splits: Splits) -> None:
        self._artifacts_by_job[job.id] = artifacts
        self._loop.call_soon_threadsafe(self._pool.set_splits, job.id, splits)
        self._run_coroutine(self._pool.prepare_environment(job))

    def execute_run(self, spec: RunSpec) -> RunResult:
        self._pool.consoles_by_job_id[spec.job.id] = (console := Console()).read_line
        try:
            return self._run_coroutine(self._pool.execute_located_run(spec), console)
        finally:
            del self._pool.consoles_by_job_id[spec.job.id]

    def export_datasets(
        self, job: Job, sources: Mapping[str, Sources], parts_by_target: PartsByTarget, derived_directory: Path
    ) -> None:
        def combine_group(group: PartGroup) -> PartsByTarget:
            return self._run_coroutine(combine_parts(self._pool, group.build_request(job)))

        export_datasets(job, sources, parts_by_target, combine_group, self._store.root, derived_directory)

    def end_job(self, job: Job) -> None:
        self._artifacts_by_job.pop(job.id, None)
        self._loop.call_soon_threadsafe(self._pool.end_jobs, [job.id])
        if names := self._run_coroutine(self._store.list_files(job.query_id)):
            self._run_coroutine(self._store.delete_files(names))

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, T], console: Console | None = None) -> T:
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            if console is not None:
                console.serve_until_done(future)
            return future.result()
        finally:
            future.cancel()  # After Ctrl-C, this kills the executor.

    async def _fetch_artifacts(self, digests: list[str]) -> Mapping[str, bytes]:
        return next(item for item in list(self._artifacts_by_job.values()) if item.keys() >= set(digests))

    def _close(self, owner_pid: int) -> None:
        if os.getpid() == owner_pid:
            self._run_coroutine(self._pool.close())
            self._directory.cleanup()


_POOL_LOCK = threading.Lock()


@functools.cache
def _get_local_pool(_pid: int) -> _LocalPool:
    """Keyed by process ID, since a forked child does not inherit the pool's thread."""
    return _LocalPool()


class _LocalRun:
    def __init__(self, pool: _LocalPool, job: Job, plan: ChunkPlan, root: str | None) -> None:
        self.partial = Partial(BitMap(), Outputs())
        self._usage = Usage()
        self.missing_chunks_by_reason: dict[str, BitMap] = {}
        self._pool, self._job, self._plan, self._root = pool, job, plan, root
        self._pending = OrderedDict((chunk.index, chunk) for chunk in sorted(plan.chunks, key=lambda chunk: chunk.rank))
        self._indexed_files: set[FileRecord] = set()
        self._attempt_counts: Counter[int] = Counter()

    def process_chunks(self) -> None:
        while chunks := list(itertools.islice(self._pending.values(), _PACKET_CHUNK_COUNT)):
            chunks = [locate_friends(chunk, self._root) for chunk in chunks]
            spec = RunSpec(self._job, chunks, list(map(self._prepare_file, chunks)), is_divisible=True)
            self._add_result(self._pool.execute_run(spec))

    def process_empty_inputs(self, files_by_dataset: FilesByDataset) -> tuple[PartsByTarget, list[str]]:
        """Return all derived files of the run, and the empty inputs for which the analysis may have omitted some."""
        parts, silent_inputs = self.partial.derived, []
        file_by_input = {name: files_by_dataset[name][0] for name in list_empty_inputs(self._plan, parts)}
        for chunk in build_empty_chunks(self._plan, file_by_input):
            partial = self._pool.execute_run(RunSpec(self._job, [chunk], [self._prepare_file(chunk)])).partial
            if partial is not None and partial.derived:
                parts = add_new_datasets(parts, partial.derived, self._job.user)
            elif partial is None or self._plan.all_chunks:
                silent_inputs.append(chunk.dataset)
        return parts, silent_inputs

    def call_without_events(self, files_by_dataset: FilesByDataset, name: str) -> PartsByTarget | None:
        """Return the derived files of a call for the input `name`, or None if it raises."""
        [chunk] = build_empty_chunks(self._plan, {name: files_by_dataset[name][0]})
        partial = self._pool.execute_run(RunSpec(self._job, [chunk], [self._prepare_file(chunk)])).partial
        return None if partial is None else partial.derived

    def build_result(self, name: str, submitted_at: float) -> View:
        info = QueryInfo(
            id=LOCAL_NAME,
            user=LOCAL_NAME,
            name=name,
            datasets=[],
            options=self._job.options,
            submitted_at=submitted_at,
            committed_at=time.time(),
            total_event_count=self._plan.total_event_count,
            status=Status.INCOMPLETE if self.missing_chunks_by_reason else Status.COMPLETE,
            sequence=1,
            event_count=self._plan.count_events(self.partial.coverage),
            usage=self._usage,
            requirements=self._job.code.requirements,
        )
        view = self.partial.build_view(info, self._plan, self.missing_chunks_by_reason)
        if view.missing:
            raise IncompleteResultError(view)
        return view

    def _prepare_file(self, chunk: Chunk) -> FileLocation | None:
        location = locate_file(chunk.file.replicas[0], self._root)
        if chunk.file not in self._indexed_files:
            self._indexed_files.add(chunk.file)
            index_file(location, chunk.file, self._pool.index_directory)
        return FileLocation(location, self._pool.index_directory)

    def _add_result(self, result: RunResult) -> None:
        if not result.list_attempted_chunks():
            raise UnavailableError(result.printed_text.strip())
        sys.stdout.write(result.printed_text)
        self._usage.add(result.usage)
        if result.partial is not None:
            try:
                self.partial.merge(result.partial)
                check_trees(self.partial.derived)
            except OutputError as error:
                raise QueryFailedError(str(error)) from None
            for index in result.partial.coverage:
                del self._pending[index]
        if result.division is not None:
            for subchunk in reversed(self._pending.pop(result.division.index).list_subchunks(result.division.depth)):
                self._pending[subchunk.index] = subchunk
                self._pending.move_to_end(subchunk.index, last=False)
        for failure in result.failures:
            if failure.kind is FailureKind.USER:
                raise QueryFailedError(failure.message)
            self._attempt_counts[failure.chunk_index] += 1
            if failure.kind is FailureKind.SKIPPED or self._attempt_counts[failure.chunk_index] == MAX_ATTEMPT_COUNT:
                reason = explain_missing_chunk(failure)
                self.missing_chunks_by_reason.setdefault(reason, BitMap()).add(failure.chunk_index)
                del self._pending[failure.chunk_index]


def run_post_mortem(job: Job, chunk: Chunk, artifacts: Mapping[str, bytes]) -> ChunkFailure | None:
    """Run a chunk of a cluster's `job` from the URL of its first replica, and open pdb at an exception."""
    with _POOL_LOCK:
        pool = _get_local_pool(os.getpid())
    job_id = uuid.uuid4().hex
    job = replace(job, id=job_id, query_id=job_id, user=LOCAL_NAME, console="post_mortem")
    try:
        pool.start_job(job, artifacts, {})
        result = pool.execute_run(RunSpec(job, [chunk], [FileLocation(chunk.file.replicas[0], None)]))
    finally:
        pool.end_job(job)
    if result.partial is None and not result.failures:
        raise UnavailableError(result.printed_text.strip())
    sys.stdout.write(result.printed_text)
    return next(iter(result.failures), None)


def _assign_metadata(metadata: Mapping[str, Any], datasets: Mapping[str, DatasetSpec]) -> dict[str, dict[str, Any]]:
    dataset_names = [key for key, value in metadata.items() if key in datasets and isinstance(value, Mapping)]
    other_keys = [key for key, value in metadata.items() if not isinstance(value, Mapping)]
    if (is_per_dataset := bool(dataset_names)) and other_keys:
        raise InvalidRequestError(
            f"metadata has both the data set {dataset_names[0]!r} and the item {other_keys[0]!r}; "
            "pass {data set: dict}, or one dict for all data sets"
        )
    return {
        name: check_metadata(name, {**dataset.metadata, **(metadata.get(name, {}) if is_per_dataset else metadata)})
        for name, dataset in datasets.items()
    }


def run_local(
    analysis: Callable[[Any], Any],
    paths: Patterns | Mapping[str, Patterns],
    tree: str = "Events",
    *,
    root: PathArgument | None = None,
    chunk_size: int | None = None,
    metadata: Mapping[str, Any] | None = None,
    max_events: int | None = None,
    fraction: float | None = None,
    sample: float | None = None,
    empty_files: bool = False,
    join_files: bool = False,
    on_error: Literal["fail", "skip", "debug"] = "fail",
    files: Iterable[PathArgument] = (),
    modules: Iterable[str | ModuleType] = (),
    environment: Variables | None = None,
    requirements: RequirementsArgument = None,
    chunk_timeout: float = QueryOptions().chunk_timeout,
    allow_duplicates: bool = False,
    splits: Iterable[Split] | None = None,
    friends: str | Iterable[str] | Mapping[str, Patterns] = (),
    entries: Iterable[Any] | None = None,
    output_directory: str | None = None,
    derived_directory: PathArgument = DEFAULT_DERIVED_DIRECTORY,
) -> View:
    """Run `analysis` on every chunk in sequential order, in one executor process, and return the final view.

    `paths` is a path, glob, URL or file list, a list of them, or a fileset. Logical names are relative to `root`.
    `metadata` is {data set: dict}, or one dict for all data sets. `splits` takes the `View.splits` of the result to
    reproduce, and turns off splits at large arrays. The other arguments are those of `Client.submit` and
    `Client.register_dataset`, and the errors are theirs and those of `Query.result`.

    Each derived data set becomes a subdirectory of `derived_directory`, where `friends` are also looked up by name.
    `breakpoint()` prompts in the calling thread, and `on_error="debug"` opens pdb at the first exception.
    """
    if on_error not in ("fail", "skip", "debug"):
        raise InvalidRequestError(f"on_error must be 'fail', 'skip' or 'debug', not {on_error!r}")
    submitted_at = time.time()
    options = QueryOptions(
        DEFAULT_CHUNK_SIZE if chunk_size is None else int(chunk_size),
        None if max_events is None else int(max_events),
        fraction and float(fraction),
        chunk_timeout=chunk_timeout,
        sample=sample and float(sample),
        output_directory=output_directory,
        empty_files=bool(empty_files),
        join_files=bool(join_files),
        on_error="skip" if on_error == "skip" else "fail",
        plan_version=PLAN_VERSION,
        split_version=SPLIT_VERSION if chunk_size is None and splits is None else 0,
    )
    code, artifacts = build_bundle(analysis, files, modules, environment)
    location = None if root is None else str(root) if is_url(str(root)) else os.path.abspath(os.path.expanduser(root))
    with _POOL_LOCK:
        pool = _get_local_pool(os.getpid())
    code = replace(code, requirements=pool.resolve_lock(requirements))
    code = code if can_set_hash_secret() else code.use_hash_seed_zero()
    datasets = parse_paths(paths, tree)
    files_by_dataset = all_files = describe_datasets(datasets, location, pool.index_directory, allow_duplicates)
    derived_path = Path(derived_directory).expanduser().absolute()
    if isinstance(friends, Mapping):
        files_by_dataset = attach_existing_friends(
            datasets, files_by_dataset, friends, tree, location, pool.index_directory
        )
    if entries is not None:
        files_by_dataset = select_entries(files_by_dataset, parse_entries(entries))
    if not isinstance(friends, Mapping) and (names := parse_friend_names(friends)):
        computed_friends = [load_friend(name, LOCAL_NAME, derived_path) for name in names]
        for dataset, dataset_files in files_by_dataset.items():
            files_by_dataset[dataset] = attach_friends(dataset, dataset_files, computed_friends, options)
    plan = options.build_plan(files_by_dataset)
    job_id = uuid.uuid4().hex
    job = Job(job_id, job_id, LOCAL_NAME, code, options, _assign_metadata(metadata or {}, datasets))
    job = replace(job, console="post_mortem" if on_error == "debug" else "input")
    run = _LocalRun(pool, job, plan, location)
    splits_by_chunk = assign_splits(plan, splits or ())
    try:
        pool.start_job(job, artifacts, splits_by_chunk)
        run.process_chunks()
        parts, silent_inputs = run.process_empty_inputs(files_by_dataset)
        if not run.missing_chunks_by_reason:
            check_stale_datasets(job, parts, {name: all_files[name] for name in silent_inputs}, location, derived_path)
        if parts and not run.missing_chunks_by_reason:
            sources = {name: trace_sources(files, location, options) for name, files in files_by_dataset.items()}
            check_omitted_skims(
                parts, sources, functools.partial(run.call_without_events, files_by_dataset), derived_path
            )
            pool.export_datasets(job, sources, parts, derived_path)
    finally:
        pool.end_job(job)
    return run.build_result(getattr(analysis, "__name__", type(analysis).__name__), submitted_at)
