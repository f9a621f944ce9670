"""`events.metadata` has the submitted values with their types, or the submission is refused."""

import collections
import datetime
import decimal
import enum

import numpy as np
import pytest

import livehist
from livehist.errors import InvalidRequestError
from tests.unit.execution_fixtures import create_project  # noqa: F401

VALUES = [
    ("e", ("m", 1)),
    {2018},
    [datetime.date(2018, 1, 1), datetime.datetime(2018, 1, 1, 12, tzinfo=datetime.UTC), decimal.Decimal("1.10")],
    frozenset([(1, 2)]),
    np.float32(0.1),
    np.array([[1, 2]], np.uint8),
    np.empty((0, 3)),
    np.array(["dy"]),
    {2018: [np.float64(3)], ("a", 1): None},
]


def test_values_keep_their_types(project):
    outputs = project.compute_outputs(lambda events: {repr(events.metadata["values"])}, metadata={"values": VALUES})
    assert outputs == {repr(VALUES)}


@pytest.mark.parametrize(
    "value",
    [
        enum.Enum("Year", "FIRST").FIRST,
        collections.namedtuple("Cut", "pt")(20),
        np.ma.masked_array([1], [True]),
    ],
)
def test_value_whose_type_cannot_be_stored_is_refused(project, value):
    with pytest.raises(InvalidRequestError, match=f"metadata.*{type(value).__name__}"):
        project.compute_outputs(len, metadata={"value": value})


def test_table_of_metadata_may_have_data_sets_that_are_not_run(project):
    def run_analysis(metadata):
        return livehist.run_local(
            lambda events: events.metadata.get("xsec", 1), {"dy": "events.root"}, metadata=metadata
        )

    assert run_analysis({"dy": {"xsec": 5}, "tt": {"xsec": 7}}).outputs == 5
    with pytest.raises(InvalidRequestError, match="both the data set 'dy' and the item 'xsec'"):
        run_analysis({"dy": {"xsec": 5}, "xsec": 7})
