import json
import queue
from types import SimpleNamespace

import hist
from pyroaring import BitMap

from livehist.client.query import DescribedView
from livehist.model.chunks import ChunkPlan
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.model.view import View
from livehist.outputs.tree import Outputs
from livehist.web.view_feed import ViewFeed


def test_slice_follows_a_category_whose_index_changes_between_views():
    states = [(1, Status.RUNNING, ["nominal"]), (2, Status.COMPLETE, ["up"] * 5 + ["nominal"] * 2)]
    published_values = queue.Queue()

    def get_described_view(after_sequence, wait_seconds, selections):
        if after_sequence == states[0][0]:
            del states[0]
        sequence, status, variations = states[0]
        outputs = Outputs.from_user(hist.Hist.new.StrCat([], growth=True).Reg(1, 0, 1).Int64().fill(variations, 0), 0)
        info = QueryInfo("id", "user", "name", [], QueryOptions(), 0, sequence, 0, status, sequence)
        view = View(info, ChunkPlan({}), BitMap(), {}, outputs.select(selections).to_user)
        return DescribedView(view, outputs.describe())

    def publish_message(topic, text):
        if topic == "view":
            published_values.put(json.loads(text)["slices"][0]["series"][0]["values"])

    query = SimpleNamespace(id="id", get_described_view=get_described_view)
    feed = ViewFeed(SimpleNamespace(get_query=lambda _: query), "id", publish_message, includes_hidden_plots=True)
    feed.start()
    assert [published_values.get(timeout=60) for _ in range(2)] == [[1], [2]]
    feed.close()
