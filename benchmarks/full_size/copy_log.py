"""Log which derived files are on this machine's disks, and when, independently of the cluster's own records.

It prints one JSON line when a file appears, and another when it is deleted. After a power loss, `--once` adds the files
of the last interval. It imports only the standard library, since it runs beside a worker with 4 GiB.
"""

import argparse
import contextlib
import json
import os
import time
from pathlib import Path

POLL_INTERVAL_SECONDS = 2.0


def list_copies(query_directories):
    return {(directory, name) for directory in query_directories for name in list_names(directory)}


def list_names(directory):
    try:
        return os.listdir(directory)
    except FileNotFoundError:
        return []


def log_changes(state_directory, previous_copies):
    """Print the differences from `previous_copies`, and return the current ones."""
    copies = list_copies(state_directory.glob("*/*/derived/*/files/*"))
    for directory, name in sorted(copies ^ previous_copies):
        record = {"node": directory.parts[-3], "query_id": directory.name, "name": name}
        with contextlib.suppress(FileNotFoundError):
            is_stored = (directory, name) in copies
            event = {"stored": (directory / name).stat().st_mtime} if is_stored else {"deleted": time.time()}
            print(json.dumps(record | event), flush=True)
    return copies


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("state_directory", type=Path, help="the one that `configure` was given")
    parser.add_argument("--once", action="store_true", help="print the current files and exit")
    arguments = parser.parse_args(argv)
    copies = log_changes(arguments.state_directory, set())
    while not arguments.once:
        time.sleep(POLL_INTERVAL_SECONDS)
        copies = log_changes(arguments.state_directory, copies)


if __name__ == "__main__":
    main()
