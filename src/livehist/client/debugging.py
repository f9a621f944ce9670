"""Runs one chunk of a query on this machine, under pdb."""

import re
import secrets
import threading
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from msgspec.structs import replace

from livehist.catalog.friends import list_with_friends
from livehist.client.connection import LeaderConnection
from livehist.errors import LivehistError, ReadError
from livehist.file_service.remote import READ_TIMEOUT
from livehist.local.run import run_post_mortem
from livehist.model.client_messages import MAX_CHUNK_READ_BYTES, ChunkSpec, GetChunkSpec, ReadChunkFile
from livehist.model.codec import decode
from livehist.model.files import FileRecord, is_url
from livehist.model.queries import FailureKind


class _FileRelay(ThreadingHTTPServer):
    """Serves the files of a chunk on the loopback interface, under a secret path, by reading through the leader."""

    def __init__(self, connection: LeaderConnection, spec: ChunkSpec) -> None:
        super().__init__(("127.0.0.1", 0), _RangeHandler)
        self.files = list_with_friends([spec.chunk.file])
        self.error: LivehistError | None = None
        self.paths = [f"/{secrets.token_hex(16)}" for _ in self.files]
        self._connection = connection
        self._spec = spec

    def relocate_file(self, index: int) -> FileRecord:
        """The node that serves a file verifies its revision, which would take a whole transfer here."""
        if all(map(is_url, (file := self.files[index]).replicas)):
            return replace(file, index_digest="")
        url = f"http://127.0.0.1:{self.server_port}{self.paths[index]}"
        return replace(file, replicas=(url,), revisions=(), index_digest="")

    def read_range(self, index: int, offset: int, size: int) -> bytes:
        request = ReadChunkFile(self._spec.job.query_id, self._spec.chunk.index, index, offset, size)
        return bytes(self._connection.call(request, wait_seconds=READ_TIMEOUT).payload)


class _RangeHandler(BaseHTTPRequestHandler):
    server: _FileRelay

    def do_GET(self) -> None:
        """Like an object store, it answers several ranges with the first."""
        match = re.match(r"bytes=(\d{1,15})-(\d{1,15})(,|$)", self.headers.get("Range", ""))
        if match is None or self.path not in self.server.paths:
            self.send_error(HTTPStatus.NOT_FOUND)
            return
        file = self.server.files[index := self.server.paths.index(self.path)]
        size = min(MAX_CHUNK_READ_BYTES, min(file.size, int(match[2]) + 1) - (offset := int(match[1])))
        try:
            content = self.server.read_range(index, offset, size)
        except LivehistError as error:
            self.server.error = error
            self.send_error(HTTPStatus.NOT_FOUND)
            return
        self.send_response(HTTPStatus.PARTIAL_CONTENT)
        self.send_header("Content-Range", f"bytes {offset}-{offset + size - 1}/{file.size}")
        self.send_header("Content-Length", str(size))
        self.send_header("ETag", f'"{file.fingerprint.hex()}"')
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *_: object) -> None:
        """The default would print each request between the debugger's prompts."""


def debug_chunk(connection: LeaderConnection, query_id: str, chunk_index: int) -> None:
    response = connection.call(GetChunkSpec(query_id, chunk_index))
    spec, artifacts = response.get_message(ChunkSpec), decode(response.payload, dict[str, bytes])
    with _FileRelay(connection, spec) as relay:
        friends = (
            replace(part, file=relay.relocate_file(index)) for index, part in enumerate(relay.files[0].friends, 1)
        )
        chunk = replace(spec.chunk, file=replace(relay.relocate_file(0), friends=tuple(friends)))
        threading.Thread(target=relay.serve_forever, args=(0.05,), daemon=True).start()
        try:
            failure = run_post_mortem(spec.job, chunk, artifacts)
        finally:
            relay.shutdown()
    if failure is None:
        print(f"The analysis raised no exception for entries [{chunk.start}, {chunk.stop}) of {chunk.file.name} here.")
    elif failure.kind is FailureKind.READ:
        raise relay.error or ReadError(failure.message)
    elif failure.kind is FailureKind.CRASH:
        raise LivehistError(failure.message)
