"""Gives a query's owner what one of its executors gets: the code, a chunk and the bytes of that chunk's files."""

import secrets
from collections.abc import Mapping

from msgspec.structs import replace

from livehist.catalog.friends import list_with_friends
from livehist.control.parent import Child
from livehist.errors import AuthenticationError, InvalidRequestError, ReadError
from livehist.file_service.remote import read_remote_ranges
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.model.chunks import Chunk
from livehist.model.client_messages import ChunkSpec, GetChunkSpec, ReadChunkFile
from livehist.model.codec import encode
from livehist.model.credentials import Requester
from livehist.model.queries import Job
from livehist.transport.interface import Network, Reply

MAX_SERVERS_PER_ROOT = 2


class ChunkAccess:
    """`sites` is the state machine's live table of attached sites."""

    def __init__(self, table: QueryTable, network: Network, sites: Mapping[str, Child]) -> None:
        self._table = table
        self._network = network
        self._sites = sites

    async def handle_request(self, request: GetChunkSpec | ReadChunkFile, user: str) -> Reply:
        query = await self._table.get_query(request.query_id, user)
        if user != query.user:  # Not the administrator either, on whose machine the code would run.
            raise AuthenticationError(f"only user {query.user!r} may fetch the code and files of query {query.id}")
        plan = await self._table.load_plan(query.plan_key)
        if (chunk := plan.find_chunk(request.chunk_index)) is None:
            raise InvalidRequestError(f"query {query.id} has no chunk with index {request.chunk_index}")
        return await (
            self._describe_chunk(query, chunk)
            if isinstance(request, GetChunkSpec)
            else self._read_file(chunk, request, user)
        )

    async def _describe_chunk(self, query: StoredQuery, chunk: Chunk) -> Reply:
        code, metadata = query.definition.code, query.definition.metadata_by_dataset
        artifacts = {digest: await self._table.get_artifact(digest) for digest in code.digests}
        job = Job(query.id, query.id, query.user, code, query.state.info.options, metadata)
        return Reply(ChunkSpec(job, replace(chunk, file=chunk.file.remove_credentials())), [encode(artifacts)])

    async def _read_file(self, chunk: Chunk, request: ReadChunkFile, user: str) -> Reply:
        requester = Requester(user, secrets.token_hex(8))
        files = list_with_friends([chunk.file])
        if request.file_index >= len(files):
            raise InvalidRequestError(f"{chunk.file.name} has only {len(files) - 1} friend files")
        file, ranges = replace(files[request.file_index], friends=()), [(request.offset, request.size)]
        error = ReadError(f"no replica of {file.name} is reachable")
        for root, site in ((root, site) for root in file.replicas for site in list(self._sites.values())):
            for address in site.capacity.servers_by_root.get(root, [])[:MAX_SERVERS_PER_ROOT]:
                try:
                    return Reply(
                        payload=[await read_remote_ranges(self._network, address, root, file, ranges, requester)]
                    )
                except ReadError as read_error:
                    error = read_error
        raise error
