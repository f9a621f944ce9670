"""Seeds in which large outputs have several parts on every link and disk, so that faults hit them in mid-stream."""

import asyncio
import contextlib
import math
from collections import Counter

import boost_histogram as bh
import numpy as np
import pytest
from msgspec.structs import replace

from livehist.errors import ProtocolError
from livehist.master.queries.committer import Committer
from livehist.master.queries.stored_query import StoredQuery
from livehist.outputs.encoding.plain import encode_plain
from livehist.outputs.encoding.segment_groups import is_segment_group
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.submaster.batch_sender import BatchSender
from tests.simulation import analysis, checker
from tests.simulation.kernel import Process
from tests.simulation.planted_bugs import acknowledge_batch_before_fsync
from tests.simulation.runner import run_seed
from tests.simulation.scenario import ROUND_SEEDS, Scenario

SEEDS = [*range(24), *ROUND_SEEDS[:10]]
ARRAY_LENGTH = 256
NOMINAL_PART_BYTES = 4_000_000


def compute_arrays(chunks):
    arrays = {name: np.zeros(ARRAY_LENGTH) for name in "abc"}
    for offset, array in enumerate(arrays.values()):
        for index in range(2):
            weights = (analysis.compute_weight(chunk) for chunk in chunks if (chunk.rank + offset) % 2 == index)
            array[200 * index] = math.fsum(weights)
    return arrays


def fill_categories(chunks):
    """Its rows are in another order in each partial, so its merges have to wait for their values."""
    indexes = np.array([chunk.index for chunk in chunks], int)
    histogram = bh.Histogram(bh.axis.IntCategory([], growth=True), bh.axis.Integer(0, ARRAY_LENGTH))
    return histogram.fill(indexes % 3, indexes % 5)


def list_filled_bins(histogram):
    return sorted(
        (histogram.axes[0][row], column, histogram[row, column])
        for row, column in np.argwhere(histogram.view()).tolist()
    )


def permit_incomplete_logged_batches(monkeypatch):
    """A crash can leave one. A `ProtocolError` still fails the seed unless its process is reading its log at start."""
    recover_batches, check_task, recovering_processes = BatchSender.recover_batches, Process._check_task, set()

    async def record_recovery(sender):
        recovering_processes.add(process := asyncio.get_running_loop())
        await recover_batches(sender)
        recovering_processes.remove(process)

    def check_task_outside_recovery(process, task):
        with contextlib.suppress(ProtocolError if process in recovering_processes else ()):
            check_task(process, task)

    monkeypatch.setattr(BatchSender, "recover_batches", record_recovery)
    monkeypatch.setattr(Process, "_check_task", check_task_outside_recovery)


def stream_outputs(monkeypatch):
    """Return the counts of the steps that need several parts."""
    check_outputs, measure_payload, counts = checker._check_outputs, analysis.measure_payload, Counter()
    build_query = Scenario._build_query

    def analyze_with_arrays(query, chunk):
        outputs = analysis.analyze_chunk(query, chunk)
        chunks = [chunk] if "weight" in outputs else []
        categories = {"categories": fill_categories(chunks)} if query.options.merge_tree and query.id < "8" else {}
        return outputs | {"long": compute_arrays(chunks) | categories}

    def check_with_arrays(query, coverage, outputs, subject):
        if coverage:
            actual, chunks = outputs.pop("long"), [query.plan.chunks[index] for index in coverage]
            assert all(np.array_equal(actual[name], array) for name, array in compute_arrays(chunks).items()), subject
            if "categories" in actual:
                assert list_filled_bins(actual["categories"]) == list_filled_bins(fill_categories(chunks)), subject
        check_outputs(query, coverage, outputs, subject)

    def get_nominal_size(partial):
        if root := partial.outputs.root:
            root = replace(
                root, entries={key: item for key, item in root.entries.items() if key != encode_plain("long")}
            )
        return analysis.get_nominal_size(Partial(outputs=Outputs(root)))

    def measure_part(content):
        return NOMINAL_PART_BYTES if is_segment_group(content) else measure_payload(content)

    def build_large_query(*arguments):
        query = build_query(*arguments)
        query.fixed_bytes = query.fixed_bytes or 3 * NOMINAL_PART_BYTES
        return query

    def count_calls(owner, name, get_label):
        function = getattr(owner, name)

        def call_and_count(*arguments):
            counts[get_label(*arguments)] += 1
            return function(*arguments)

        monkeypatch.setattr(owner, name, call_and_count)

    count_calls(
        BatchSender,
        "_save_draft",
        lambda _, draft, verdicts: (verdicts and f"{type(draft.partials[0]).__name__} predicted") or None,
    )
    count_calls(BatchSender, "_delete_draft", lambda _, draft: "batch abandoned")
    count_calls(
        BatchSender, "_read_batch", lambda sender, name: name in sender._part_names and "parts read from the log"
    )
    count_calls(Committer, "_commit_last_arrivals", lambda _: "last commit prepared")
    count_calls(StoredQuery, "record_event", lambda _, text: "after their arrival" in text and "last commit abandoned")
    monkeypatch.setattr("livehist.outputs.encoding.partial_codec.MIN_SEGMENTED_LENGTH", ARRAY_LENGTH)
    monkeypatch.setattr("livehist.merging.store.MAX_PART_BYTES", 1000)
    permit_incomplete_logged_batches(monkeypatch)
    monkeypatch.setattr("tests.simulation.executors.analyze_chunk", analyze_with_arrays)
    monkeypatch.setattr("tests.simulation.runner.get_nominal_size", get_nominal_size)
    monkeypatch.setattr("tests.simulation.network.measure_payload", measure_part)
    monkeypatch.setattr("tests.simulation.storage.measure_payload", measure_part)
    monkeypatch.setattr(Scenario, "_build_query", build_large_query)
    monkeypatch.setattr(checker, "_check_outputs", check_with_arrays)
    return counts


@pytest.mark.parametrize("has_short_timeout", [False, True], ids=["default timeout", "short timeout"])
def test_faults_in_mid_stream_leave_totals_exact(monkeypatch, has_short_timeout):
    counts = stream_outputs(monkeypatch)
    if has_short_timeout:
        monkeypatch.setattr("livehist.master.queries.committer.MAX_ARRIVAL_STALL_SECONDS", 0.02)
        monkeypatch.setattr("livehist.master.queries.committer.ARRIVAL_CHECK_SECONDS", 0.02)
    outcomes = list(map(run_seed, SEEDS[has_short_timeout::2]))
    assert [(outcome.seed, outcome.error) for outcome in outcomes if outcome.error] == []
    for label in (
        "EncodedPartial predicted",
        "IncompletePartial predicted",
        "batch abandoned",
        "parts read from the log",
    ):
        assert counts[label], label
    assert counts["last commit abandoned" if has_short_timeout else "last commit prepared"]


def test_commit_before_the_fsync_of_every_part_is_detected(monkeypatch):
    """The planted bug has an effect in about 3% of the seeds, so possibly in none of `SEEDS`."""
    stream_outputs(monkeypatch)
    with acknowledge_batch_before_fsync():
        detecting_seed = next(seed for seed in range(300) if run_seed(seed).rule == "P2")
    assert not run_seed(detecting_seed).error
