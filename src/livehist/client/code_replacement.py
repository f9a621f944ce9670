"""`Query.resume(analysis=...)`: repeats some saved chunks with both versions before it replaces the code."""

import contextlib
import math
import pickle
import secrets
from collections.abc import Callable, Mapping
from typing import Any, Protocol

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.client.connection import LeaderConnection
from livehist.client.submissions import send_submission
from livehist.errors import InvalidRequestError
from livehist.model.client_messages import ChunkSpec, ControlQuery, GetChunkSpec, Repetition, Submit
from livehist.model.codec import decode
from livehist.model.queries import QueryInfo, Status
from livehist.model.view import View

MIN_SAMPLE_CHUNK_COUNT = 16  # Spread over the data sets, each of which contributes at least one.

Artifacts = Mapping[str, bytes]


class QueryHandle(Protocol):
    """The part of `Query` that this module uses."""

    id: str

    def wait_for_view(self, after_sequence: int = ..., outputs: Any = ...) -> View: ...

    def cancel(self) -> QueryInfo: ...

    def delete(self) -> None: ...


def select_sample(view: View) -> BitMap:
    groups = [chunks for chunks in view.covered_chunks_by_dataset.values() if chunks]
    count = math.ceil(MIN_SAMPLE_CHUNK_COUNT / max(1, len(groups)))
    return BitMap(chunks[len(chunks) * index // count] for chunks in groups for index in range(count))


def find_difference(old: Any, new: Any, path: str = "output") -> str | None:
    """Return the path of an output whose type or bits differ."""
    if isinstance(old, dict) and isinstance(new, dict):
        differences = (
            find_difference(old[key], new[key], f"{path}[{key!r}]") if key in old and key in new else f"{path}[{key!r}]"
            for key in old | new
        )
        return next(filter(None, differences), None)
    return None if type(old) is type(new) and pickle.dumps(old) == pickle.dumps(new) else path


def _wait_for_sample(query: QueryHandle, version: str) -> View:
    view = query.wait_for_view(outputs=[])
    while not view.status.is_final:
        view = query.wait_for_view(view.sequence, outputs=[])
    if view.status is not Status.INCOMPLETE:
        raise InvalidRequestError(f"the {version} analysis is {view.status} on the saved chunks: {view.info.error}")
    return query.wait_for_view()


def _compare_samples(old: View, new: View, chunk_count: int) -> None:
    if any(sum(map(len, view.covered_chunks_by_dataset.values())) < chunk_count for view in (old, new)):
        raise InvalidRequestError("some saved chunks cannot be read now, so the two analyses cannot be compared")
    if (path := find_difference(old.outputs, new.outputs)) is not None:
        raise InvalidRequestError(
            f"the new analysis changes {path:.300} on {chunk_count} chunks that are already saved, "
            "so their outputs cannot be kept; submit it as a new query"
        )


def replace_code(
    query: QueryHandle,
    get_query: Callable[[str], QueryHandle],
    connection: LeaderConnection,
    request: Submit,
    new_artifacts: Artifacts,
) -> None:
    """Resume `query` with the code of `request`. The two queries that repeat its chunks are deleted afterwards."""
    sample, response = select_sample(query.wait_for_view(outputs=[])), connection.call(GetChunkSpec(query.id, 0))
    spec, old_artifacts = response.get_message(ChunkSpec), decode(response.payload, dict[str, bytes])
    request = replace(
        request,
        name=f"check of {query.id}",
        metadata_by_dataset=spec.job.metadata_by_dataset,
        options=replace(spec.job.options, on_error="fail", reuse=False, has_dataset_totals=False, view_interval=0.1),
        repetition=Repetition(query.id, sample),
    )
    with contextlib.ExitStack() as cleanup:

        def start_check(request: Submit, artifacts: Artifacts) -> QueryHandle:
            request = replace(request, query_id=secrets.token_hex(8), request_id=secrets.token_hex(16))
            check = get_query(send_submission(connection, request, {}, artifacts).id)
            cleanup.callback(check.delete)
            cleanup.callback(check.cancel)
            return check

        new_check = start_check(request, new_artifacts)
        if sample:
            old_check = start_check(replace(request, code=spec.job.code, code_key=b"", requirements=[]), old_artifacts)
            new_view = _wait_for_sample(new_check, "new")
            _compare_samples(_wait_for_sample(old_check, "original"), new_view, len(sample))
        connection.call(ControlQuery(query.id, "resume", new_check.id))
