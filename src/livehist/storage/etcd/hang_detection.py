"""Runs the program `hang_detector` beside a leader."""

import asyncio
import json
import logging
import os
import subprocess
import sys

import msgspec

from livehist.storage.etcd import hang_detector
from livehist.storage.etcd.process import EtcdTlsFiles
from livehist.storage.etcd.store import build_transaction
from livehist.storage.metadata.fenced import Entries
from livehist.tasks import get_time

MIN_START_INTERVAL_SECONDS = 2.0

logger = logging.getLogger(__name__)


async def run_hang_detector(endpoints: list[str], tls: EtcdTlsFiles, conditions: Entries, writes: Entries) -> None:
    """Until this is cancelled, the transaction is sent to etcd whenever the calling event loop hangs."""
    settings = {name: str(path) for name, path in tls._asdict().items()} | {
        "pid": os.getpid(),
        "endpoints": endpoints,
        "transaction": msgspec.json.encode(build_transaction(conditions, writes)).decode(),
    }
    while True:
        started_at = get_time()
        try:
            await _send_heartbeats([sys.executable, "-I", "-S", hang_detector.__file__, json.dumps(settings)])
        except OSError as error:
            logger.info("the hang detector is restarted: %s", error)
        await asyncio.sleep(started_at + MIN_START_INTERVAL_SECONDS - get_time())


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
