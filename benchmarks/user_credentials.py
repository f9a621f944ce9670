"""The cost of users' own tokens against a service token: python -m benchmarks.user_credentials

A real XRootD server with TLS checks the tokens. Each query reads files that no earlier one has read.
"""

import argparse
import functools
import os
import shutil
import time

import pytest

import livehist
from benchmarks import workloads
from benchmarks.reference import add_outputs, check_outputs, compute_sum
from livehist.testing.generator import write_file
from tests.token_storage import start_token_storage

EVENT_COUNT = 100_000
USER_COUNT = 8


def measure_mode(storage, mode, arguments, expected):
    def connect(user):
        """Each call logs in with a new token, as a renewal does."""
        os.environ["BEARER_TOKEN"] = storage.create_token(user, directories=["shared"])
        return cluster.connect(user)

    def time_queries(clients_and_names):
        started_at, queries = time.monotonic(), []
        for create_client, name in clients_and_names:
            with create_client() as client:
                queries.append((client.submit(workloads.process_light, name).id, file_counts[name]))
        for query_id, file_count in queries:
            check_outputs(admin.get_query(query_id).result().outputs, expected[file_count])
        return time.monotonic() - started_at

    file_counts = {"warm-up": arguments.files, "scan": arguments.files, "first": 1, "second": 1}
    file_counts |= {f"user{index}": arguments.files // USER_COUNT for index in range(USER_COUNT)}
    os.environ["BEARER_TOKEN"] = storage.create_token("service", directories=["shared"])
    sites, user_sites = {"site": storage.url_by_protocol["roots"]}, ["site"] * (mode == "user")
    with livehist.LocalCluster(sites, 2, arguments.slots, tls=True, user_credential_sites=user_sites) as cluster:
        admin = cluster.connect()
        for name, file_count in file_counts.items():
            (directory := storage.directory / "shared" / name).mkdir(exist_ok=True)
            for path in (directory / f"{index}.root" for index in range(file_count)):
                if not path.exists():
                    os.link(storage.directory / "original", path)
            admin.register_dataset(name, f"shared/{name}/*.root", allow_duplicates=True)
        time_queries([(lambda: connect("alice"), "warm-up")])
        seconds = {name: time_queries([(lambda: connect("alice"), name)]) for name in ("scan", "first")}
        seconds["second"] = time_queries([(lambda: cluster.connect("alice"), "second")])
        users = [name for name in file_counts if name.startswith("user")]
        seconds[f"{USER_COUNT} users"] = time_queries([(lambda user=user: connect(user), user) for user in users])
    print(f"{mode}: {', '.join(f'{name} {value:.2f} s' for name, value in seconds.items())}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=400)
    parser.add_argument("--slots", type=int, default=4, help="Of each of the two workers.")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with pytest.MonkeyPatch.context() as monkeypatch, start_token_storage(shutil.which, monkeypatch) as storage:
        write_file(storage.directory / "original", seed=1, file_index=0, event_count=EVENT_COUNT)
        (storage.directory / "original").chmod(0o644)
        outputs = compute_sum(workloads.process_light, [storage.directory], [("original", 0, EVENT_COUNT)])
        counts = (1, arguments.files // USER_COUNT, arguments.files)
        expected = {count: functools.reduce(add_outputs, [outputs] * count) for count in counts}
        for mode in ("service", "user") * arguments.runs:
            measure_mode(storage, mode, arguments, expected)


if __name__ == "__main__":
    main()
