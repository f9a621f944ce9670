"""Large files and pickles travel in pieces, and an edit sends only those that it has changed."""

import hashlib
from pathlib import Path

import numpy as np
import pytest

import livehist
from livehist.client import submissions
from livehist.shipping.pieces import PIECE_BYTES, divide_buffers, divide_pickle, open_segments
from livehist.system.mapped_files import map_files
from tests.event_files import build_columns, write_ttree

SOURCE = """
def process(events):
    {edit}
    with open("table.bin", "rb") as file:
        digest = hashlib.sha256(file.read()).hexdigest()
    return {{(digest, sum(int(table.sum()) for table in tables), len(text))}}
"""


def test_edit_sends_neither_files_nor_arrays_again(tmp_path, monkeypatch):
    def run_query(edit):
        namespace = {"__name__": "__main__", "hashlib": hashlib, "tables": tables, "text": "x" * 300_000}
        exec(SOURCE.format(edit=edit), namespace)
        payload_sizes.clear()
        assert client.submit(namespace["process"], "a.root", files=["table.bin"]).result(120).outputs == namespace[
            "process"
        ](None)
        return payload_sizes

    def record_payload(artifacts):
        payload_sizes.append(sum(map(len, artifacts.values())))
        return encode(artifacts)

    generator, payload_sizes, encode = np.random.default_rng(1), [], submissions.encode
    tables = [generator.integers(100, size=size) for size in (20_000, 1_500_000, 30_000, 10)]
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(submissions, "encode", record_payload)
    monkeypatch.setattr(submissions, "UPLOAD_BATCH_BYTES", PIECE_BYTES)
    Path("data").mkdir()
    write_ttree(tmp_path / "data/a.root", build_columns())
    Path("table.bin").write_bytes(content := generator.bytes(2 * PIECE_BYTES + 5))
    with livehist.LocalCluster({"site": tmp_path / "data"}, 1) as cluster:
        client = cluster.connect()
        assert len(sizes := run_query("pass")) > 2 and max(sizes) < 2.1 * PIECE_BYTES
        assert sum(run_query("edited = 'a new constant', len")) < 600_000
        Path("table.bin").write_bytes(content[:-1])
        assert sum(run_query("pass")) < 600_000


@pytest.mark.parametrize("payload_ranges", [[], [(0, 10)], [(3, 20 << 20), (20 << 20, 21 << 20)], [(5, 22 << 20)]])
def test_segments_reproduce_the_pickle(tmp_path, payload_ranges):
    content = np.random.default_rng(2).bytes(22 << 20)
    pieces, segments = divide_pickle(content, payload_ranges)
    paths = [tmp_path / str(index) for index in range(len(pieces))]
    assert all(0 < path.write_bytes(piece) <= PIECE_BYTES for path, piece in zip(paths, pieces, strict=True))
    assert open_segments(paths, segments).read() == content


def test_mapped_pieces_reproduce_the_buffers(tmp_path):
    generator, sizes = np.random.default_rng(3), [40_001, 2 * PIECE_BYTES + 1, *[1_999_999] * 5, PIECE_BYTES, 50_000]
    buffers = [memoryview(generator.bytes(size)) for size in sizes]
    pieces, ranges = divide_buffers(buffers)
    paths = [tmp_path / str(index) for index in range(len(pieces))]
    assert all(0 < path.write_bytes(piece) <= PIECE_BYTES for path, piece in zip(paths, pieces, strict=True))
    content = map_files(paths, PIECE_BYTES)
    assert [bytes(content[start:stop]) for start, stop in ranges] == list(map(bytes, buffers))
    assert all(start % 64 == 0 for start, _ in ranges)
