"""Friends, aliases and baskets in another file, read by a cluster from a disk and from a URL."""

import shutil
from pathlib import Path

import pytest

import livehist
from tests.storage_servers import start_https_server


def test_related_branches_are_read_in_every_chunk(tmp_path, require_program):
    def read_external(events):
        return list(zip(events.external.tolist(), events.external_string.tolist(), strict=True))

    def read_relations(events):
        return (events.weight - events.of_friend + events.selected).tolist()

    with pytest.MonkeyPatch.context() as patch, start_https_server(tmp_path, patch, require_program) as server:
        shutil.copytree(Path(__file__).parents[1] / "root_files", server.directory, dirs_exist_ok=True)
        cluster = livehist.LocalCluster(
            {"disk": server.directory}, workers_per_site=1, state_directory=tmp_path / "state"
        )
        with cluster, cluster.connect() as client:
            for name, location in {"path": "external.root", "url": f"{server.url}/external.root"}.items():
                client.register_dataset(name, location)
                outputs = client.submit(read_external, name, chunk_size=4).result().outputs
                assert outputs == [(entry, f"entry {entry}") for entry in range(11)]
            client.register_dataset("relations", "relations.root")
            outputs = client.submit(read_relations, "relations", chunk_size=4).result().outputs
            assert outputs == [100 + (entry == 0 or 2 < entry < 8) for entry in range(11)]
