"""A coffea processor as a livehist analysis."""

import copy
import functools
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import uproot
from coffea.nanoevents import NanoAODSchema
from coffea.nanoevents.util import key_to_tuple
from coffea.processor import ProcessorABC

from livehist.coffea.errors import ExceptionClasses, is_caused_by
from livehist.errors import InvalidRequestError
from livehist.migrations.coffea.fileset_entries import build_name_items
from livehist.model.codec import decode
from livehist.model.failures import SkippedChunkError
from livehist.model.files import FileRecord
from livehist.model.fileset_paths import FILESET_PATHS_FILE, DatasetPaths


def compute_file_uuid(file: FileRecord) -> uuid.UUID:
    return uuid.uuid5(uuid.NAMESPACE_OID, file.fingerprint.hex())


def _get_process_function(processor: Any) -> Any:
    """As in coffea, a callable that is no `ProcessorABC` is called, whatever methods it has."""
    is_called = callable(processor) and not isinstance(processor, ProcessorABC)
    return processor if is_called else getattr(processor, "process", None)


@functools.cache
def _load_fileset_paths() -> dict[str, DatasetPaths]:
    """An executor serves one query, and starts each call in the directory of its shipped files."""
    return decode(Path(FILESET_PATHS_FILE).read_bytes(), dict[str, DatasetPaths])


class FilesetEntry:
    """The items of a data set's metadata that travel with the code."""

    __livehist_shared__ = True

    def __init__(self, metadata: Mapping[str, Any]) -> None:
        self._metadata = dict(metadata)

    def build_metadata(self, logical_name: str | None) -> dict[str, Any]:
        return copy.deepcopy(self._metadata) | build_name_items(vars(self), logical_name)


class _SchemaSettings:
    """Class attributes such as `NanoAODSchema.warn_missing_crossrefs`, which a pickle of the class leaves out."""

    __livehist_shared__ = True

    def __init__(self, schema: Any) -> None:
        schema_class = getattr(schema, "__self__", schema)  # `NanoAODSchema.v7` is a class method.
        self._attributes = [
            (base, name, value)
            for base in getattr(schema_class, "__mro__", ())
            if base.__module__.startswith("coffea.")
            for name, value in vars(base).items()
            if not name.startswith("_") and isinstance(value, bool | dict | list)
        ]

    def apply_attributes(self) -> None:
        for base, name, value in self._attributes:
            setattr(base, name, value)


class _FilteredSchema:
    """Applies `schema` to the branches that uproot's `filter_name` in `iteritems_options` selects."""

    __livehist_shared__ = True

    def __init__(self, schema: Any, iteritems_options: Mapping[str, Any]) -> None:
        if iteritems_options.keys() != {"filter_name"}:
            raise InvalidRequestError(f"iteritems_options supports only 'filter_name', not {list(iteritems_options)}")
        self._schema = schema
        self._filter_name = iteritems_options["filter_name"]

    def __call__(self, base_form: dict[str, Any]) -> Any:
        is_selected = uproot._util.regularize_filter(self._filter_name)
        branches = zip(base_form["fields"], base_form["contents"], strict=True)
        forms = {name: form for name, form in branches if is_selected(name)}
        return self._schema(base_form | {"fields": list(forms), "contents": list(forms.values())})


class ProcessorAnalysis:
    """Calls `processor`, a `ProcessorABC` or a function, with NanoEvents. `run_local` and `Client.submit` accept it.

    With `lists_columns`, it returns {"output": the processor's output, "columns": coffea's names of the buffers read}.
    A chunk that raises one of `skipped_classes` is listed as missing. With `has_fileset_paths`, the query ships
    `FILESET_PATHS_FILE`.
    """

    _marks_booleans = True
    _has_fileset_paths = False
    _skipped_classes: ExceptionClasses = ()

    def __init__(
        self,
        processor: Any,
        schema: Any = NanoAODSchema,
        entries: Mapping[str, FilesetEntry] | None = None,
        *,
        has_fileset_paths: bool = False,
        lists_columns: bool = False,
        iteritems_options: Mapping[str, Any] | None = None,
        skipped_classes: ExceptionClasses = (),
    ) -> None:
        if isinstance(processor, type) or not callable(_get_process_function(processor)):
            raise InvalidRequestError(f"expected a processor instance or a function, not {processor!r}")
        if not callable(schema):
            raise InvalidRequestError(f"schema must be a NanoEvents schema class, not {schema!r}")
        self.__name__ = getattr(processor, "__name__", type(processor).__name__)
        self._processor = processor
        self._schema = _FilteredSchema(schema, iteritems_options) if iteritems_options else schema
        self._schema_settings = _SchemaSettings(schema)
        self._entries = entries or {}
        self._lists_columns = lists_columns
        self._skipped_classes = skipped_classes
        self._has_fileset_paths = has_fileset_paths

    def __call__(self, events: Any) -> Any:
        # Imported here because only executors need the readers, which take a second to load their kernels.
        from livehist.coffea.accumulators import mark_coffea_merges
        from livehist.coffea.nanoevents import build_nanoevents
        from livehist.events.lazy_events import get_chunk_columns

        if (columns := get_chunk_columns(events)) is None:
            raise TypeError("ProcessorAnalysis requires the unmodified events of a chunk")
        metadata = events.metadata | {"fileuuid": str(compute_file_uuid(columns.file))}
        if (entry := self._entries.get(metadata["dataset"])) is not None:
            metadata |= entry.build_metadata(metadata.get("filename"))
        if self._has_fileset_paths and "filename" in metadata:
            metadata["filename"] = _load_fileset_paths()[metadata["dataset"]].get_path(metadata["filename"])
        self._schema_settings.apply_attributes()
        access_log: list[Any] = []
        try:
            output = _get_process_function(self._processor)(
                build_nanoevents(columns, self._schema, metadata, access_log)
            )
        except Exception as error:
            if is_caused_by(error, self._skipped_classes) and not isinstance(error, MemoryError):
                raise SkippedChunkError from error
            raise
        if output is None:
            raise ValueError("the processor returned None instead of an accumulator")
        output = mark_coffea_merges(output, self._marks_booleans)
        if not self._lists_columns:
            return output
        column_names = {f"{item.branch}-{key_to_tuple(item.buffer_key)[3]}" for item in access_log}
        return {"output": output, "columns": column_names}
