"""Every file format and storage protocol, through a running cluster."""

import contextlib

import awkward as ak

import livehist
from livehist.errors import InvalidRequestError
from tests.event_files import build_columns, write_parquet, write_rntuple, write_ttree
from tests.public_samples import TREE_BY_FILE, read_reference
from tests.storage_servers import start_https_server, start_xrootd_server


def test_every_column_of_the_public_files(public_files):
    def format_entries(events):
        entries = {}
        for name in events.fields:
            with contextlib.suppress(InvalidRequestError):
                entries[name] = [repr(events[name].tolist())[1:-1]]
        return entries

    with livehist.LocalCluster({"a": public_files}, workers_per_site=1) as cluster:
        client = cluster.connect()
        for file_name, tree in TREE_BY_FILE.items():
            event_count = client.register_dataset("sample", file_name, tree=tree).event_count
            query = client.submit(format_entries, "sample", chunk_size=event_count // 2 + 1)
            reference = read_reference(public_files / file_name, tree) if event_count else {}
            outputs = query.result(timeout=300).outputs
            for path, expected in reference.items():
                if expected is not None:
                    parts = outputs[path if path in outputs else path.rpartition("/")[2]]
                    assert f"[{', '.join(parts)}]" == repr(expected.tolist()), (file_name, path)


def test_url_roots_and_failover_between_protocols(tmp_path, monkeypatch, require_program):
    def sum_momenta(events):
        return {"pt": float(ak.sum(events.Muon_pt))}

    columns = build_columns()
    with (
        start_https_server(tmp_path, monkeypatch, require_program) as https_server,
        start_xrootd_server(require_program) as xrootd_server,
    ):
        writer_by_name = {"tree.root": write_ttree, "ntuple.root": write_rntuple, "table.parquet": write_parquet}
        for name, write_file in writer_by_name.items():
            content = write_file(https_server.directory / name, columns).read_bytes()
            (xrootd_server.directory / name).write_bytes(content)
        expected = {"pt": 3 * ak.sum(columns.Muon_pt)}
        sites = {"a": https_server.url, "b": xrootd_server.url}
        with livehist.LocalCluster(sites, workers_per_site=1, wan_rtt_ms=0) as cluster:
            client = cluster.connect()
            client.register_dataset("sample", list(writer_by_name))
            https_server.faults += [403] * 1000
            assert client.submit(sum_momenta, "sample", chunk_size=700).result(timeout=120).outputs == expected
            https_server.faults.clear()
            xrootd_server.close()
            assert client.submit(sum_momenta, "sample", chunk_size=700).result(timeout=120).outputs == expected
