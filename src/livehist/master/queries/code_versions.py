"""The leader's part of `resume(analysis=...)`. The client has compared the two versions on some saved chunks."""

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.master.queries.records import QueryDefinition, QueryState
from livehist.master.queries.status import can_change
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import Submit
from livehist.model.plans import PlanKey
from livehist.model.queries import CodeVersion, Status

MAX_VERSION_COUNT = 20


def _check_replaceable(query: StoredQuery) -> None:
    if not can_change(query.status, Status.QUEUED):
        raise InvalidRequestError(
            f"query {query.id} is {query.status}; only a stopped, incomplete or failed query can get another analysis"
        )
    if query.state.info.derived_byte_count:
        raise InvalidRequestError(
            f"query {query.id} writes derived data, which must come from one analysis; submit a new query"
        )
    if len(query.state.info.earlier_versions) >= MAX_VERSION_COUNT:
        raise InvalidRequestError(f"query {query.id} has had {MAX_VERSION_COUNT} analyses; submit a new query")


def check_repetition(request: Submit, user: str, repeated: StoredQuery, plan: ChunkPlan) -> None:
    """A repetition must leave out some chunk, since it would otherwise publish any derived data of its code."""
    assert request.repetition is not None
    _check_replaceable(repeated)
    if user != repeated.user:
        raise InvalidRequestError(f"only user {repeated.user!r} may replace the analysis of query {repeated.id}")
    if repeated.state.info.event_count == plan.total_event_count:
        raise InvalidRequestError(f"query {repeated.id} has no events left to process")
    is_valid = (
        request.repetition.chunks.issubset(repeated.state.coverage)
        and PlanKey.from_query(repeated.definition.datasets, request.options) == repeated.plan_key
        and request.metadata_by_dataset.keys() == repeated.definition.metadata_by_dataset.keys()
    )
    if not is_valid:
        raise InvalidRequestError(f"a repetition must have the data sets, options and saved chunks of {repeated.id}")


def adopt_code(query: StoredQuery, source: StoredQuery) -> tuple[QueryDefinition, QueryState]:
    """Return the records of `query` with the code of `source`, which repeats it. A mixed result is never reused."""
    _check_replaceable(query)
    if source.user != query.user or source.definition.selected_chunks is None:
        raise InvalidRequestError(f"query {source.id} is no repetition of query {query.id}")
    versions = query.state.info.earlier_versions
    chunks = query.state.coverage.difference(BitMap(), *(item.chunks for item in versions))
    if chunks and source.definition.code != query.definition.code:
        versions = [*versions, CodeVersion(query.state.info.source, chunks)]
    definition = replace(
        query.definition,
        code=source.definition.code,
        blobs_by_digest=query.definition.blobs_by_digest | source.definition.blobs_by_digest,
        reuse_key=b"" if versions else source.definition.reuse_key,
    )
    info = replace(query.state.info, source=source.state.info.source, earlier_versions=versions)
    return definition, replace(query.state, info=info)
