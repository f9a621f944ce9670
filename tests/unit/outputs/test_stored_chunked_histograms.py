"""A `ChunkedHist` that was stored without moments has no estimate, since its errors would be too small."""

import base64
import zlib

import hist
import pytest
from hist.chunked import ChunkedHist
from pyroaring import BitMap

from livehist.executor.run_sum import RunSum
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import OutputSelection
from livehist.model.files import FileRecord
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.outputs.chunk_moments import select_moments
from livehist.outputs.partial import Partial

PLAN = ChunkPlan({"dy": [FileRecord("dy.root", "Events", 1, 40, b"", (0, 40))]}, 10)
# What `create_partial([0, 1])` gave at 188a457.
VERSION_3_PARTIAL = (
    "eNrNUb1OwzAQvqgirJXowoB4ABZmliLRoQNCDEiM4DZWGpGfKnEk2FqeoG1UVUCHVEp/EPQdguMF8TI8AAOJHRqUtCviBt/57r47f59P6+cXJQDY"
    "To7YroWDIascHQJI/CJBOfWjRU1rkjNLwYESBz7cs7I3JW5bx/NmyzVvsCJ5xRQ8LeuaQyzVRkYCfjkRhSTJdoZ8VmAiA/tTHTWw7kM0q1luQ8eD"
    "8WsTEaxa9t2VQ2y2L5pF28zGqmaZHJnGlNIIPlISWRAy6I3ncYurI5tVfg/xOXxyG0WUShmy+pkhB90Jgk6p24/dsCTRHmXytK0jzfR+AinHMODU"
    "9kZ80cLABCmIoJDvCsXicCPJ3eL7/pZeGHYKP91lW4HjGo6XeljTkVcl/+/PqxuT+xwVa3CJNbVF/oUGstBAFhrEKkDOjmG9bcqv6o8Pib1X84WD"
    "5Rv66i3G332ZQYI="
)


def create_partial(chunk_indexes):
    total = RunSum(["dy"])
    for chunk in PLAN.build_chunks(BitMap(chunk_indexes)):
        new = hist.Hist.new.StrCat([], growth=True, name="region").Reg(1, 0, 1, name="x")
        histogram = new.Double().fill("a", [0.5])
        total.add_chunk(chunk, {("chunked", 1): ChunkedHist.from_hist(histogram), "plain": histogram})
    return total.finish_partial(None)


@pytest.mark.parametrize(("is_migrated", "is_resumed"), [(True, False), (True, True), (False, False)])
def test_only_a_migrated_chunked_histogram_is_unscaled(is_migrated, is_resumed):
    stored = Partial.decode(zlib.decompress(base64.b64decode(VERSION_3_PARTIAL)))
    partial = Partial.decode(b"".join((stored if is_migrated else create_partial([0, 1])).encode()))
    if is_resumed:
        partial.merge(create_partial([2]))
    selections = [OutputSelection((key,), (0, "keep")) for key in ("('chunked', 1)", "plain")]
    moments = select_moments(partial.moments, partial.outputs, selections)
    info = QueryInfo("", "", "", [], QueryOptions(), 0, 0, 40, Status.STOPPED, 1, PLAN.count_events(partial.coverage))
    view = Partial(partial.coverage, partial.outputs.select(selections), {}, moments).build_view(info, PLAN, {})
    assert view.unscaled_paths == [(("chunked", 1),)] * is_migrated
    assert view.scaled_outputs["plain"].sum().value == 4
