"""A program that tells the followers that the leader's process hangs. See journal/takeover.md.

Followers cannot distinguish a hung process from one that holds the GIL or waits for a core or a disk, but its own host
can. This imports only the standard library. Its argument is a JSON object, and each byte of its input a heartbeat.
"""

import contextlib
import http.client
import json
import os
import select
import ssl
import sys
from pathlib import Path
from typing import Any

HEARTBEAT_SECONDS = 0.1
SAMPLE_SECONDS = 0.1
MIN_IDLE_SAMPLE_COUNT = 9  # Since the last heartbeat. Samples are counted, since this process may be paused too.
TIMEOUT_SECONDS = 1.0


def has_active_thread(pid: int) -> bool:
    """Return whether any thread is runnable or waits for a disk."""
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            if (path / "stat").read_text().rpartition(")")[2].split()[0] in ("R", "D"):
                return True
    return False


def post_transaction(settings: dict[str, Any]) -> None:
    """Send it to the first member that applies or rejects it."""
    context = ssl.create_default_context(cafile=settings["ca_file"])
    context.load_cert_chain(settings["certificate_file"], settings["key_file"])
    for endpoint in settings["endpoints"]:
        connection = http.client.HTTPSConnection(endpoint, timeout=TIMEOUT_SECONDS, context=context)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", "/v3/kv/txn", settings["transaction"])
            if connection.getresponse().status == http.HTTPStatus.OK:
                return


def main() -> None:
    settings, idle_sample_count = json.loads(sys.argv[1]), 0
    while True:
        if select.select([0], [], [], SAMPLE_SECONDS if idle_sample_count else HEARTBEAT_SECONDS + SAMPLE_SECONDS)[0]:
            if not os.read(0, 4096):
                return
            idle_sample_count = 0
            continue
        with contextlib.suppress(OSError):  # The lease still expires.
            idle_sample_count += not has_active_thread(settings["pid"])
            if idle_sample_count >= MIN_IDLE_SAMPLE_COUNT:
                idle_sample_count = 0
                post_transaction(settings)


if __name__ == "__main__":
    main()
