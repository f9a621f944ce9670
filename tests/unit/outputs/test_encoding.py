import base64
import contextlib
import random
import struct
import subprocess
import sys
import tracemalloc

import hist
import numpy as np
import pytest
import zstandard
from pyroaring import BitMap

from livehist.errors import OutputError, ProtocolError
from livehist.model.codec import encode
from livehist.outputs.arrays import segment
from livehist.outputs.encoding import partial_codec
from livehist.outputs.kernels import object_code
from livehist.outputs.partial import Partial, merge_partials
from tests.unit.output_samples import create_mixed_output, create_partial, transmit_partial


def build_message(root, body=b"", *, version=1):
    header = encode([BitMap([0]).serialize(), root])
    prefix = struct.pack("<4sHHQQ", b"LHPT", version, 0, len(header), len(body))
    return prefix + header + bytes(-len(header) % 8) + body


def build_array_node(length, term_count, packed_sizes=()):
    return ["ArrayNode", [length], [length, term_count, False, packed_sizes], False]


def build_packed_message(length, tags, data=b"", pair_count=1):
    sections = [zstandard.compress(tags), data + bytes(16)]
    body = b"".join(section + bytes(-len(section) % 8) for section in sections)
    node = build_array_node(length, 2 * pair_count, [list(map(len, sections))] * pair_count)
    return build_message(node, body * pair_count)


def test_format_version_1_is_readable():
    dense = build_message(build_array_node(2, 1), struct.pack("<2d", 1.5, -2))
    assert Partial.decode(dense).outputs.to_user().tolist() == [1.5, -2]
    packed = build_packed_message(3, b"\x31\x00\xc1", b"\xf8\x00")
    assert Partial.decode(packed).outputs.to_user().tolist() == [1.5, 0, -2]


def test_other_format_versions_are_named():
    with pytest.raises(ProtocolError, match=r"version 8.*version 7"):
        Partial.decode(build_message(None, version=8))


def test_empty_partial_round_trips():
    partial = transmit_partial(Partial())
    assert (len(partial.coverage), partial.outputs.to_user()) == (0, {})


@pytest.mark.parametrize(("occupancy", "max_bytes_per_element"), [(0, 0.001), (0.01, 0.3), (1, 8.5)])
def test_encoded_size_follows_occupancy(occupancy, max_bytes_per_element):
    generator = np.random.default_rng(0)
    mask = generator.random(200_000) < occupancy
    partial = merge_partials(create_partial(generator.lognormal(size=len(mask)) * mask, rank) for rank in range(8))
    assert sum(map(len, partial.encode())) < max_bytes_per_element * len(mask)
    assert np.array_equal(transmit_partial(partial).outputs.to_user(), partial.outputs.to_user())


@pytest.mark.parametrize(
    "create_value",
    [
        create_mixed_output,
        lambda rank: hist.Hist.new.Var(np.arange(1e4)).StrCat([], growth=True).Double(),
        lambda rank: hist.Hist.new.Reg(1, 0, 1, label="x" * 10_000).Double(),
        lambda rank: hist.Hist(hist.axis.Boolean(), metadata="x" * 10_000),
        lambda rank: hist.Hist.new.StrCat(["x" * 10_000]).Double(),
        lambda rank: hist.Hist.new.StrCat([], growth=True).Double().fill([str(rank) * 1000]),
        lambda rank: {key: [] for key in range(100)},
        lambda rank: {key: {} for key in range(100)},
        lambda rank: set(range(1000)),
        lambda rank: 2**60_000,
        lambda rank: np.full(100, 2.0 ** (-50 * rank)),
    ],
)
def test_byte_count_is_close_to_the_encoded_size(create_value):
    partial = merge_partials(create_partial(create_value(rank), rank) for rank in range(20))
    assert 0.7 < partial.byte_count / sum(map(len, partial.encode())) < 5


def test_sections_before_a_packed_array_do_not_overwrite_it():
    """Random signs, exponents and significand lengths make the tags nearly incompressible."""
    generator = np.random.default_rng(0)
    significands = generator.integers(-(2**53), 2**53, 50_000) >> generator.integers(53, size=50_000)
    array = np.ldexp(np.frexp(significands)[0], generator.integers(-60, 60, 50_000))
    value = {"list": [generator.bytes(100_001)], "short": array[:2000], **{index: array * index for index in range(5)}}
    result = transmit_partial(create_partial(value)).outputs.to_user()
    assert all(np.array_equal(result[key], expected) for key, expected in value.items())


def test_encoded_buffers_survive_a_later_merge():
    value = {"small": np.ones(2000), "large": np.ones(100_000)}
    partial = create_partial(value)
    buffers = partial.encode()
    partial.merge(create_partial(value, 1))
    assert all((array == 1).all() for array in Partial.decode(b"".join(buffers)).outputs.to_user().values())


def test_dense_decoding_shares_only_writable_aligned_buffers():
    data = b"".join(create_partial(np.ones(10_000)).encode(dense=True))
    for buffer, is_shared in ((bytearray(data), True), (data, False), (memoryview(bytearray(b"x" + data))[1:], False)):
        partial = Partial.decode(buffer)
        assert np.shares_memory(partial.outputs.root.total.terms[0], np.frombuffer(buffer, np.uint8)) == is_shared
        partial.merge(create_partial(np.ones(10_000), 1))
        assert (partial.outputs.to_user() == 2).all()


def test_bombs_are_refused_within_bounded_memory():
    zeros = bytes(2**26)
    nested = ["NoneNode"]
    for _ in range(100):
        nested = ["DictNode", "dict", "", 0, {encode("k"): [encode("k"), 0, nested]}]
    messages = [
        build_message(build_array_node(2**30, 0)),
        build_message(nested),
        build_packed_message(100, zeros),
        build_packed_message(2**31, zeros),
        build_packed_message(2**26, zeros, pair_count=100),
    ]
    tracemalloc.start()
    try:
        for message in messages:
            with pytest.raises(ProtocolError):
                Partial.decode(message)
        assert tracemalloc.get_traced_memory()[1] < 2**22
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("options", [{}, {"dense": True}], ids=str)
@pytest.mark.parametrize("min_segmented_length", [100, 2**15])
def test_fuzzed_input_is_refused_or_safe_to_use(options, min_segmented_length, monkeypatch):
    """An executor can compute the checksum of a malformed partial, so every checksum is valid here."""
    for module in (partial_codec, segment):
        monkeypatch.setattr(module, "compute_checksum", lambda content: 0)
    monkeypatch.setattr(partial_codec, "MIN_SEGMENTED_LENGTH", min_segmented_length)
    generator = random.Random(0)
    original = merge_partials(create_partial(create_mixed_output(rank), rank) for rank in range(3))
    buffers = original.encode(**options)
    data = b"".join(buffers)
    for length in range(0, len(data) - 8, 37):
        with pytest.raises(ProtocolError):
            Partial.decode(data[:length])
    accepted_count = 0
    for _ in range(4000):
        mutated = bytearray(data)
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(generator.choice([len(buffers[0]), len(data)]))
            mutated[index] = generator.choice([generator.randrange(256), mutated[index] ^ 1, 0, 255])
        try:
            partial = Partial.decode(mutated)
        except ProtocolError:
            continue
        accepted_count += 1
        assert len(transmit_partial(partial).outputs.describe()) == len(partial.outputs.round().describe())
        with contextlib.suppress(OutputError):
            original.outputs.copy().merge(partial.outputs)
            partial.outputs.merge(original.outputs)
    assert 0 < accepted_count < 4000


def test_daemon_operations_import_no_analysis_library():
    script = """
import sys
from livehist.model.client_messages import OutputSelection
from livehist.outputs.partial import Partial
partial = Partial.decode(sys.stdin.buffer.read())
partial.outputs.merge(partial.outputs.copy())
partial.outputs.select([OutputSelection(("growing",), ("sum", "keep"))]).round().describe()
partial.encode()
print(sorted({"awkward", "boost_histogram", "coffea", "hist", "numba", "uproot"} & set(sys.modules)))
"""
    data = b"".join(create_partial(create_mixed_output(0)).encode())
    assert subprocess.check_output([sys.executable, "-c", script], input=data).strip() == b"[]"


def test_kernel_cache_skips_unwritable_paths_and_replaces_corrupt_files(tmp_path, monkeypatch):
    results = iter([b"first", b"second", b"third"])
    monkeypatch.setattr(object_code, "_run_compiler", lambda *_: next(results))
    group = object_code.KernelGroup.READING
    (tmp_path / "file").touch()
    paths = [tmp_path / "file" / "kernels.bin", tmp_path / "cache" / "kernels.bin"]
    assert [object_code.get_object_code(group, paths) for _ in range(2)] == [b"first"] * 2
    paths[1].write_bytes(paths[1].read_bytes()[:-1])
    assert [object_code.get_object_code(group, paths) for _ in range(2)] == [b"second"] * 2
    assert object_code.get_object_code(group, paths[:1]) == b"third"


def test_format_version_2_is_readable():
    data = base64.b64decode(
        "TEhQVAIAAABlAAAAAAAAABAAAAAAAAAAlcQSOjAAAAEAAAAAAAAAEAAAAAAAlalBcnJheU5vZGWRApUCAcKQwsPCgJeoRGljdE5vZGWkZGlj"
        "dKAAgcQCoXiTxAKheACTqk51bWJlck5vZGWTxAEBAMsAAAAAAAAAAMPAwIAAAAAAAAAAAADwPwAAAAAAAAAAFDGqkGVWeC0="
    )
    partial = transmit_partial(Partial.decode(data))
    assert partial.outputs.to_user().tolist() == [1, 0]
    assert partial.moments.to_user() == {"mixed_paths": {()}, "sums": {"x": 1}}
