"""Packs an analysis as a `Submit` request, and sends it with the artifacts that the leader lacks."""

import hashlib
import os
import secrets
from collections.abc import Iterable, Mapping
from types import ModuleType
from typing import Any, NamedTuple

from msgspec.structs import replace

from livehist.client.connection import LeaderConnection
from livehist.client.sources import describe_source, identify_submitter
from livehist.environment.requirements import RequirementsArgument, load_requirements
from livehist.model.client_messages import MissingArtifacts, Queries, Submit
from livehist.model.codec import encode
from livehist.model.queries import QueryInfo, QueryOptions
from livehist.system.garbage_collection import pause_garbage_collection

# Artifacts up to this total are sent unasked, which costs less than the round trip to learn that they are missing.
INLINE_ARTIFACT_BYTES = 256 << 10
UPLOAD_BATCH_BYTES = 64 << 20


class Submission(NamedTuple):
    """A request without data sets and options, and its artifacts by digest. `submit` accepts it as the analysis."""

    request: Submit
    artifacts: dict[str, bytes]

    def add_file(self, path: str, content: bytes) -> "Submission":
        digest, code = hashlib.sha256(content).hexdigest(), self.request.code
        request = replace(self.request, code=replace(code, files=(*code.files, (path, digest))))
        return Submission(request, self.artifacts | {digest: content})


@pause_garbage_collection()  # One full collection takes 0.2 s in a process that has imported coffea.
def build_submission(
    analysis: Any,
    files: Iterable[str | os.PathLike[str]] = (),
    modules: Iterable[str | ModuleType] = (),
    environment: Mapping[str, str | None] | None = None,
    requirements: RequirementsArgument = None,
) -> Submission:
    if isinstance(analysis, Submission):
        return analysis
    # Imported here because clients that only inspect the cluster should start quickly.
    from livehist.environment.profile import get_profile
    from livehist.shipping.bundle import build_bundle
    from livehist.shipping.code_key import compute_code_key

    code, artifacts = build_bundle(analysis, files, modules, environment)
    name = str(getattr(analysis, "__name__", type(analysis).__name__))
    request = Submit(secrets.token_hex(8), name, code, {}, QueryOptions(), get_profile())
    request.source, request.submitter = describe_source(analysis, code), identify_submitter()
    request.code_key, request.requirements = compute_code_key(code, artifacts), load_requirements(requirements)
    return Submission(request, artifacts)


def select_inline_artifacts(artifacts: Mapping[str, bytes]) -> dict[str, bytes]:
    selected, byte_count = {}, 0
    for digest, content in sorted(artifacts.items(), key=lambda item: len(item[1])):
        if (byte_count := byte_count + len(content)) <= INLINE_ARTIFACT_BYTES:
            selected[digest] = content
    return selected


def send_submission(
    connection: LeaderConnection, request: Submit, attached: dict[str, bytes], artifacts: Mapping[str, bytes]
) -> QueryInfo:
    """`attached` is sent at once. Those of `artifacts` that the leader asks for follow in batches."""
    batch: dict[str, bytes] = {}
    while True:
        response = connection.call(request, [encode(attached | batch)])
        if not isinstance(response.message, MissingArtifacts):
            return response.get_message(Queries).queries[0]
        missing, byte_count = response.message.digests, 0
        if sum(map(len, batch.values())) >= UPLOAD_BATCH_BYTES:  # The leader has kept it.
            batch = {}
        for digest in missing:
            if byte_count < UPLOAD_BATCH_BYTES:
                batch[digest] = artifacts[digest]
                byte_count += len(artifacts[digest])
