"""`livehist precompile`: fills the caches of compiled code, which a read-only installation cannot write later."""

import asyncio
import tempfile

from livehist.outputs.kernels.object_code import KernelGroup, compile_portable_code
from livehist.worker.executors.pool import ExecutorPool

_MEMORY_LIMIT_BYTES = 4 << 30


async def _fetch_no_artifacts(digests: list[str]) -> dict[str, bytes]:
    return {}


async def precompile_kernels() -> None:
    """Start a template as a worker does, since numba's cache depends on its variables."""
    with tempfile.TemporaryDirectory() as directory:
        pool = ExecutorPool(
            _fetch_no_artifacts,
            node_name="precompile",
            slot_count=1,
            storage_roots=[],
            network=None,
            scratch_directory=directory,
            hidden_paths=[],
            memory_limit_bytes=_MEMORY_LIMIT_BYTES,
        )
        try:
            await pool.start()  # It compiles the output kernels for this CPU, which precede the portable ones.
        finally:
            await pool.close()
    await asyncio.gather(*(asyncio.to_thread(compile_portable_code, group) for group in KernelGroup))
