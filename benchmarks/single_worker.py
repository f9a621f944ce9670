"""One worker's executor pool with one slot and no cluster around it, for the benchmarks of reading."""

import contextlib
import secrets

from livehist.model.queries import Job, QueryOptions
from livehist.shipping.bundle import build_bundle
from livehist.system.hash_secret import get_hash_secret
from livehist.worker.executors.pool import ExecutorPool

_artifacts = {}


async def _fetch_artifacts(digests):
    return {digest: _artifacts[digest] for digest in digests}


def build_job(analysis):
    """Return a job with a new ID, which gets a new executor as an edited query does."""
    code, artifacts = build_bundle(analysis)
    _artifacts.update(artifacts)
    return Job(secrets.token_hex(8), "query", "analyst", code, QueryOptions(), {})


@contextlib.asynccontextmanager
async def start_pool(scratch_directory, roots, network=None, column_cache=None):
    pool = ExecutorPool(
        _fetch_artifacts,
        node_name="node",
        template_hash_secret=get_hash_secret(),
        slot_count=1,
        storage_roots=roots,
        network=network,
        scratch_directory=scratch_directory,
        hidden_paths=[],
        memory_limit_bytes=4 << 30,
        column_cache=column_cache,
    )
    await pool.start()
    try:
        yield pool
    finally:
        await pool.close()
