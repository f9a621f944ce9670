"""Keys and list items of classes that daemons do not know."""

import enum
import random
import sys
from typing import NamedTuple

import awkward as ak
import numpy as np
import pandas as pd
import pytest
from coffea.processor import accumulate, value_accumulator

from livehist import Column
from livehist.coffea.accumulators import mark_coffea_merges
from livehist.errors import OutputError, ProtocolError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.conversion.library_items import split_library_item
from livehist.outputs.encoding.plain import decode_plain, encode_plain
from livehist.outputs.nodes.selection import to_path_key
from livehist.outputs.tree import Outputs
from tests.unit.output_samples import merge_randomly

Channel = enum.Enum("Channel", ["ELECTRON", "MUON"])
Flavor = enum.IntEnum("Flavor", {"LIGHT": -1})
Era = enum.StrEnum("Era", ["EARLY"])
Trigger = enum.Flag("Trigger", ["SINGLE", "DOUBLE"])


class Label(str):
    pass


class Category(NamedTuple):
    region: str
    channel: Channel


KEYS = [Channel.MUON, Flavor.LIGHT, Era.EARLY, ~Trigger(0), Trigger(0), Label("a"), Category("signal", Channel.MUON)]


def merge_values(*values):
    return merge_randomly(values, random.Random(0)).to_user()


@pytest.mark.parametrize("other_key_count", [0, 2000])
@pytest.mark.parametrize("key", KEYS, ids=repr)
def test_keys_and_items_keep_their_class(key, other_key_count):
    value = {"counts": {key: 1} | dict.fromkeys(range(other_key_count), 1), "set": {key}, "list": [key]}
    result = merge_values(value, value)
    assert (result["counts"][key], result["set"], result["list"]) == (2, {key}, [key, key])
    assert {type(next(iter(items))) for items in result.values()} == {type(key)}


@pytest.mark.parametrize("key", KEYS, ids=repr)
def test_process_without_the_class_has_an_equivalent_substitute(key):
    module_name = "x" * len(__name__)
    data = encode_plain(key).replace(__name__.encode(), module_name.encode())
    substitute = decode_plain(data)
    assert type(substitute) is not type(key) and module_name not in sys.modules
    assert (encode_plain(substitute), substitute) == (data, decode_plain(data))
    selection = OutputSelection((to_path_key(key),))
    assert Outputs.from_user({substitute: 1}, 0).select([selection]).to_user() == {substitute: 1}


def test_lists_hold_tables_and_awkward_arrays():
    frame = pd.DataFrame({"pt": np.float32([1, 2]), "name": ["a", "b"]}, index=[5, 7])
    array = ak.Array([[{"pt": 1.5}], []])
    result = merge_values([frame, frame["pt"]], [], [{"jets": array}])
    pd.testing.assert_frame_equal(result[0], frame)
    pd.testing.assert_series_equal(result[1], frame["pt"])
    assert ak.array_equal(result[2]["jets"], array)


def test_daemons_do_not_decode_library_items():
    with pytest.raises(ProtocolError, match="other"):
        decode_plain(encode_plain(pd.DataFrame(), split_library_item))


def test_column_keeps_its_mask():
    result = merge_values(Column(np.ma.array([1, 2], mask=[False, True])), Column(np.array([0.5])))
    assert result.value.tolist() == [1, None, 0.5]


@pytest.mark.parametrize("convert", [np.array, ak.Array, np.any, any])
def test_booleans_of_a_processor_merge_as_in_coffea(convert):
    values = [{"mask": convert(mask)} for mask in ([True, False, False], [True, True, False])]
    assert repr(merge_values(*map(mark_coffea_merges, values))) == repr(accumulate(values))
    accumulators = [value_accumulator(int, value["mask"]) for value in values]
    assert repr(merge_values(*map(mark_coffea_merges, accumulators)).value) == repr(accumulate(values)["mask"])


def test_dask_collection_is_refused():
    with pytest.raises(OutputError, match=r"output\['x'\].*lazy dask collection"):
        merge_values({"x": pytest.importorskip("dask.array").ones(2)})
