"""Runs the program `hang_detector` beside a leader."""

import asyncio
import json
import logging
import os
import subprocess
import sys
from collections.abc import Mapping

import msgspec

from livehist.storage.etcd import hang_detector
from livehist.storage.etcd.process import EtcdTlsFiles
from livehist.storage.etcd.store import build_transaction

RESTART_DELAY_SECONDS = 2.0

logger = logging.getLogger(__name__)


async def run_hang_detector(
    endpoint: str, tls: EtcdTlsFiles, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]
) -> None:
    """Until this is cancelled, the transaction is sent to `endpoint` whenever the calling event loop hangs."""
    settings = {name: str(path) for name, path in tls._asdict().items()} | {
        "pid": os.getpid(),
        "endpoint": endpoint,
        "transaction": msgspec.json.encode(build_transaction(conditions, writes)).decode(),
    }
    while True:
        try:
            await _send_heartbeats([sys.executable, "-I", "-S", hang_detector.__file__, json.dumps(settings)])
        except OSError as error:
            logger.info("the hang detector is restarted: %s", error)
        await asyncio.sleep(RESTART_DELAY_SECONDS)


async def _send_heartbeats(command: list[str]) -> None:
    # uvloop's own subprocesses are forks, which stall a large process. A terminal's Ctrl-C must not reach this one.
    with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, start_new_session=True) as process:
        assert process.stdin is not None
        os.set_blocking(process.stdin.fileno(), False)
        try:
            while True:
                process.stdin.write(b"\0")
                await asyncio.sleep(hang_detector.HEARTBEAT_SECONDS)
        finally:
            process.kill()
