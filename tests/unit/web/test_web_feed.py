import json
import queue
from types import SimpleNamespace

import hist
import pytest
from pyroaring import BitMap

from livehist.client.query import DescribedView
from livehist.errors import UnavailableError
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import ClusterStatus, Queries
from livehist.model.files import DatasetInfo
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.model.view import View
from livehist.outputs.tree import Outputs
from livehist.web.cluster_feed import ClusterFeed
from livehist.web.feed import Feed
from livehist.web.view_feed import ViewFeed

DATASETS = [DatasetInfo(name, "admin", "", 1, 1, 1, 0, {}) for name in ("dy", "top")]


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

    query = SimpleNamespace(id="id", get_described_view=get_described_view, get_timeline=list)
    feed = ViewFeed(SimpleNamespace(get_query=lambda _: query), "id", publish_message, includes_hidden_plots=True)
    feed.start()
    assert [published_values.get(timeout=60) for _ in range(2)] == [[1], [2]]
    feed.close()


def publish_views(states, timeline=(), **options):
    """Return the view messages for `states`, each of which has a status, a commit time and outputs."""
    messages = queue.Queue()
    sequence = 0

    def get_described_view(after_sequence, wait_seconds, selections):
        nonlocal sequence
        sequence = max(sequence, after_sequence + 1)
        status, committed_at, value = states[sequence]
        outputs = Outputs.from_user(value, 0)
        info = QueryInfo("id", "user", "name", DATASETS, QueryOptions(), 0, committed_at, 0, status, sequence, 600)
        view = View(info, ChunkPlan({}), BitMap(), {}, outputs.select(selections).to_user)
        view.event_count = 0  # As in the plan, so that nothing is scaled.
        return DescribedView(view, outputs.describe())

    def publish_message(topic, text):
        if topic == "view":
            messages.put(json.loads(text))

    query = SimpleNamespace(id="id", get_described_view=get_described_view, get_timeline=lambda: timeline)
    feed = ViewFeed(
        SimpleNamespace(get_query=lambda _: query), "id", publish_message, includes_hidden_plots=True, **options
    )
    feed.start()
    try:
        return [messages.get(timeout=60) for _ in states]
    finally:
        feed.close()


@pytest.mark.parametrize(
    ("first_labels", "later_labels", "expected"),
    [(["b", "c"], ["a", "c", "b"], "b"), (["jes"], ["jes", "nominal"], "nominal")],
)
def test_default_category_stays_until_a_nominal_one_appears(first_labels, later_labels, expected):
    def fill_regions(labels):
        histogram = hist.Hist.new.StrCat(["dy", "top"]).StrCat([], name="region", growth=True).Reg(1, 0, 1).Int64()
        return histogram.fill("dy", labels, 0)

    states = [(Status.RUNNING, 1, fill_regions(first_labels)), (Status.COMPLETE, 2, fill_regions(later_labels))]
    labels = [message["slices"][0]["request"]["roles"][1]["category"] for message in publish_views(states)]
    assert labels == [first_labels[0], expected]


def test_default_data_set_of_a_map_stays():
    histogram = hist.Hist.new.Reg(1, 0, 1).Reg(1, 0, 1).Int64()
    states = [(Status.RUNNING, 1, {"top": histogram}), (Status.COMPLETE, 2, {"dy": histogram, "top": histogram})]
    assert publish_views(states)[1]["slices"][0]["request"]["dataset"] == "top"


@pytest.mark.parametrize("first_event", [(1, "first batch received"), (0, "status running")])
def test_rate_of_an_ended_query_excludes_its_time_stopped_or_queued(first_event):
    changes = [(2, "stopped"), (50, "queued"), (96, "running"), (100, "complete")]
    timeline = [first_event, *((seconds, f"status {status}") for seconds, status in changes)]
    (message,) = publish_views([(Status.COMPLETE, 100, {})], timeline)
    assert message["summary"]["events_per_second"] == 100


def fill_triggers(labels):
    return hist.Hist.new.StrCat(labels).StrCat(["ee", "mumu"]).Reg(1, 0, 1).Int64()


def test_series_axis_stays_when_it_grows():
    states = [(Status.RUNNING, 1, fill_triggers(["a"])), (Status.COMPLETE, 2, fill_triggers(list("abcdefghijklm")))]
    roles = [message["slices"][0]["request"]["roles"] for message in publish_views(states)]
    assert roles == [["series", {"category": "ee"}, "x"]] * 2


def test_new_connection_keeps_the_default_category():
    shown_plots = {}
    for labels in (["b"], ["a", "b"]):
        histogram = hist.Hist.new.StrCat(["dy", "top"]).StrCat(labels).Reg(1, 0, 1).Int64()
        (message,) = publish_views([(Status.COMPLETE, 1, histogram)], shown_plots=shown_plots)
        assert message["slices"][0]["request"]["roles"][1] == {"category": "b"}


def test_filtered_cluster_page_lists_a_query_that_no_poll_saw_running():
    infos, messages = [], []
    client = SimpleNamespace(
        get_cluster_status=lambda: ClusterStatus("master", 1, [], []),
        get_worker_usage=dict,
        fetch_query_listing=lambda limit, search="": Queries(infos.copy()),
    )
    feed = ClusterFeed(client, lambda topic, text: messages.append((topic, json.loads(text))))
    feed.handle_command('{"type": "search", "text": "trial"}')
    feed._poll_cluster()
    infos.append(QueryInfo("id", "user", "trial", DATASETS, QueryOptions(), 0, 1, 0, Status.COMPLETE, 1))
    feed._poll_cluster()
    assert [len(message["ended_queries"]) for topic, message in messages if topic == "cluster"] == [0, 1]


def test_error_of_a_poll_clears_when_another_action_has_fetched_the_last_state():
    class InterruptedFeed(Feed):
        is_complete = False

        def _can_change(self):
            return not self.is_complete

        def _poll_cluster(self):
            self.is_complete = True
            raise UnavailableError("no leader")

    errors = queue.Queue()
    feed = InterruptedFeed(lambda topic, text: topic == "error" and errors.put(json.loads(text)))
    feed.start()
    try:
        assert ["no leader" in errors.get(timeout=30) for _ in range(2)] == [True, False]
    finally:
        feed.close()
