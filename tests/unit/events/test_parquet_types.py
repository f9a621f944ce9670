"""Parquet columns of every type that pyarrow writes, alone and nested."""

import datetime
import decimal
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import livehist
from livehist.events.formats import parquet
from livehist.events.index.file_index import FileIndex
from livehist.events.index.store import IndexStore, decode_record, encode_record
from tests.event_files import open_chunk, register_file

NOON = datetime.datetime(2020, 1, 2, 12)
# name: (type, stored value, expected value)
CASES = {
    "map": (pa.map_(pa.string(), pa.int64()), [("a", 1)], [{"key": "a", "value": 1}]),
    "decimal": (pa.decimal128(10, 2), decimal.Decimal("1.15"), 1.15),
    "wide_decimal": (pa.decimal256(50, 3), decimal.Decimal("-0.007"), -0.007),
    "wide_integer_decimal": (pa.decimal128(38), decimal.Decimal(1 - 2**63), 1 - 2**63),
    "integer_decimal": (pa.decimal128(18), decimal.Decimal(10**17 + 1), 10**17 + 1),
    "string_view": (pa.string_view(), "a" * 20, "a" * 20),
    "binary_view": (pa.binary_view(), b"ab", b"ab"),
    "fixed_binary": (pa.binary(2), b"ab", b"ab"),
    "dictionary": (pa.dictionary(pa.int8(), pa.string()), "a", "a"),
    "half": (pa.float16(), np.float16(1.5), 1.5),
    "null": (pa.null(), None, None),
    "date": (pa.date32(), NOON.date(), NOON.date()),
    "timestamp": (pa.timestamp("us", "UTC"), NOON, NOON),
    "time": (pa.time32("ms"), NOON.time(), datetime.timedelta(hours=12)),
    "duration": (pa.duration("us"), datetime.timedelta(1), datetime.timedelta(1)),
    "list_view": (pa.list_view(pa.int32()), [1, 2], [1, 2]),
    "fixed_list": (pa.list_(pa.decimal128(3, 1), 2), [decimal.Decimal("0.1")] * 2, [0.1, 0.1]),
}


def check_columns(path, table, expected):
    pq.write_table(table, path, row_group_size=3)
    record = register_file(path)
    for start, stop in [(0, 4), (1, 3), (3, 4)]:
        with open_chunk(path, record, start, stop) as chunk:
            for name, values in expected.items():
                assert chunk.read_column(name).tolist() == values[start:stop]
                assert chunk.read_column(name).type.content == chunk.get_form(name).type


@pytest.mark.parametrize("name", CASES)
def test_column_type_is_readable(tmp_path, name):
    kind, stored, expected = CASES[name]

    def build_columns(value):
        return {
            "plain": [value, None, value, value],
            "list": [[value, value], None, [], [None, value]],
            "record": [{"member": value}, None, {"member": None}, {"member": value}],
        }

    schema = pa.schema({"plain": kind, "list": pa.list_(kind), "record": pa.struct({"member": kind})})
    batches = [
        pa.record_batch({key: values[rows] for key, values in build_columns(stored).items()}, schema)
        for rows in (slice(3), slice(3, 4))
    ]
    check_columns(tmp_path / "types.parquet", pa.Table.from_batches(batches), build_columns(expected))


def test_extension_types_and_ambiguous_names_are_readable(tmp_path):
    values = np.arange(8).reshape(4, 2)
    columns = [pa.FixedShapeTensorArray.from_numpy_ndarray(values), [{"b": 1}] * 4, [2] * 4, [3] * 4, [4] * 4]
    expected = {"tensor": values.tolist(), "a": [{"b": 1}] * 4, "a.b": [2] * 4, "repeated": [3] * 4}
    check_columns(tmp_path / "names.parquet", pa.table(columns, [*expected, "repeated"]), expected)


def test_wide_integer_decimals_are_never_rounded_even_with_an_older_index(tmp_path, monkeypatch):
    path, index_directory = tmp_path / "a.parquet", str(tmp_path / "index")
    values = {"event": 2**60 + 1, "huge": 2**63}
    pq.write_table(pa.table({name: pa.array([value], pa.decimal128(20)) for name, value in values.items()}), path)
    with monkeypatch.context() as patch:
        patch.setattr(parquet, "_convert_decimals", lambda array: array.cast(pa.float64()))
        record = register_file(path, index_directory)
    stored = (store := IndexStore(str(path), "Events", index_directory)).load()
    older_index = replace(decode_record(stored.index, FileIndex), entry_order=None)
    store.save(replace(stored, index=memoryview(encode_record(older_index))))
    with open_chunk(path, record, index_directory=index_directory) as columns:
        assert (str(columns.get_form("event").type), columns.read_column("event").tolist()) == ("?int64", [2**60 + 1])
        with pytest.raises(livehist.LivehistError, match="values that exceed int64"):
            columns.read_column("huge")


def test_partition_columns_equal_those_of_pyarrow(tmp_path):
    table = pa.table({"x": [1, 1, 1, 2], "year": [2017, 2018, 2018, 2018], "era": ["a b", "a b", "c/d", "c/d"]})
    pq.write_to_dataset(table, tmp_path, partition_cols=["year", "era"])
    view = livehist.run_local(lambda events: events.tolist(), tmp_path / "**/*.parquet", allow_duplicates=True)
    assert view.outputs == pq.read_table(tmp_path).to_pylist()


@pytest.mark.parametrize("is_selected", [False, True])
@pytest.mark.parametrize(
    ("other_era", "expected"),
    [("2016APV", ("string", "2016")), ("2017", ("int64", 2016)), ("__HIVE_DEFAULT_PARTITION__", ("?int64", 2016))],
)
def test_partition_column_has_one_type_in_a_dataset(tmp_path, other_era, expected, is_selected):
    for number, era in enumerate(["2016", other_era]):
        (tmp_path / f"era={era}").mkdir()
        pq.write_table(pa.table({"x": [number]}), tmp_path / f"era={era}/part.parquet")
    files = {"eras": tmp_path / "**/*.parquet"}
    entries = livehist.run_local(lambda events: 0, files).coverage[:1] if is_selected else None
    view = livehist.run_local(lambda events: [(str(events.era.type.content), events.era[0])], files, entries=entries)
    assert view.outputs[0] == expected
    assert [item_type for item_type, _ in view.outputs] == [expected[0]] * (1 if entries else 2)


def test_footer_that_would_abort_pyarrow_is_refused(tmp_path):
    pq.write_table(pa.table({"x": [1.5, None]}), path := tmp_path / "a.parquet", store_schema=False)
    optional_field, required_field = (bytes([0x25, repetition, 0x18, 1]) + b"x" for repetition in (2, 0))
    assert path.read_bytes().count(optional_field) == 1
    path.write_bytes(path.read_bytes().replace(optional_field, required_field))
    script = "import livehist, sys; livehist.run_local(len, sys.argv[1])"
    process = subprocess.run([sys.executable, "-c", script, path], capture_output=True, text=True, timeout=100)
    assert process.returncode == 1
    assert "a.parquet is corrupt" in process.stderr
