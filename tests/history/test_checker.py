"""The checker accepts a correct history, and names the violated rule in each corrupted copy of it."""

import copy
import gzip
import lzma
import math

import awkward as ak
import numpy as np
import pytest

import livehist
from tests.history import workloads
from tests.history.analyses import SKIM_STEP, compute_signature, process_spectrum
from tests.history.checker import check_history
from tests.history.content_checks import check_contents, check_samples
from tests.history.driver import FAULT_SEQUENCES, draw_schedule
from tests.history.durability_checks import check_executions
from tests.history.evidence import compute_digest, summarize_view
from tests.history.history import History, Layout
from tests.history.records import FORMAT_VERSION, decode_ranges, encode_ranges, format_file_name, iter_records
from tests.history.reference import Reference, _compute_spectrum

LAYOUT = Layout(2, workloads.SMALL_EVENTS_PER_FILE, workloads.SMALL_CHUNK_SIZE)
DATASET = ["data", "single", 0, 2]
KEYS = ["signature", "spectrum", "large"]
# (committed_at, status, number of covered chunks). File 1 is unreachable from 101 to 108; a resume follows.
COMMITS = [(100, "running", 0), (102, "running", 2), (104, "incomplete", 4), (111, "queued", 4), (130, "complete", 8)]


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for file_index in range(LAYOUT.file_count):
        workloads.write_small_file(directory / format_file_name("single", file_index), file_index)
    return directory


@pytest.fixture(scope="module")
def reference():
    return Reference(LAYOUT)


def build_range(chunk_index):
    file_index, offset = divmod(chunk_index, LAYOUT.chunks_per_file)
    return "data", format_file_name("single", file_index), offset * LAYOUT.chunk_size, (offset + 1) * LAYOUT.chunk_size


def build_execution(chunk_index, time):
    _, name, start, _ = build_range(chunk_index)
    return {"time": time, "node": "worker0", "query_id": "id", "file": name, "start": start}


def build_coverage(chunks):
    return {"coverage": encode_ranges(map(build_range, chunks)), "event_count": len(chunks) * LAYOUT.chunk_size}


def build_digests(reference, chunks):
    return {"digests": {key: compute_digest(reference.compute_output(key, list(chunks))) for key in KEYS if chunks}}


def build_view(reference, sequence):
    committed_at, status, chunk_count = COMMITS[sequence]
    missing = range(chunk_count, LAYOUT.chunk_count) if status == "incomplete" else []
    return (
        {"type": "view", "source": "watch", "query_id": "id", "sequence": sequence, "status": status, "failure": None}
        | {"watch_start": 100, "previous_sequence": sequence - 1, "total_event_count": 4000}
        | {"start": committed_at, "committed_at": committed_at, "end": committed_at + 0.5}
        | {"missing": encode_ranges(map(build_range, missing)), "reasons": ["unreachable"] * bool(missing)}
        | build_coverage(range(chunk_count))
        | build_digests(reference, range(chunk_count))
    )


@pytest.fixture(scope="module")
def correct_records(reference):
    views = {f"view{sequence}": build_view(reference, sequence) for sequence in range(len(COMMITS))}
    info_fields = ("query_id", "sequence", "status", "committed_at", "event_count", "start", "end")
    return {
        "setup": {"type": "setup", "format_version": FORMAT_VERSION, **vars(LAYOUT)}
        | {"site_by_worker": {"worker0": "site0", "worker1": "site1"}},
        "register": {"type": "register", "dataset": DATASET, "counts": [2, 4000], "start": 90, "end": 91},
        "placement": {"type": "placement", "dataset": DATASET, "expected_replica_count": 1}
        | {"roots_by_file": {format_file_name("single", index): [f"worker{index}-disk"] for index in range(2)}},
        "submit": {"type": "submit", "name": "query", "query_id": "id", "datasets": [DATASET], "keys": KEYS}
        | {"unavailable_timeout": 2},
        "fault": {"type": "fault", "kind": "kill", "role": "worker", "target": "worker1", "start": 101, "end": 108},
        **views,
        "result": views["view2"] | {"type": "result", "source": None, "raised": "IncompleteResultError"},
        "resume": {name: views["view3"][name] for name in info_fields} | {"type": "control", "action": "resume"},
        "audit": {"type": "audit", "start": 200, "counts_by_dataset": {"data": [2, 4000]}}
        | {"name_by_query_id": {"id": "query"}},
        "audit_view": views["view4"] | {"source": "audit", "start": 201, "end": 202},
        **{f"start{index}": build_execution(index, 101 if index < 4 else 112) for index in range(LAYOUT.chunk_count)},
    }


@pytest.fixture
def find_violated_rules(correct_records):
    def check_changed_history(changes, **options):
        """`changes` maps the name of a record to the fields to replace, or to None to delete the record."""
        records = copy.deepcopy(correct_records)
        for name, fields in changes.items():
            records[name] = None if fields is None else records.get(name, {}) | fields
        report = check_history(filter(None, records.values()), **options)
        return {violation.rule for violation in report.violations}

    return check_changed_history


def build_fault(role, kind, target, start, end):
    return {"type": "fault", "role": role, "kind": kind, "target": target, "start": start, "end": end}


def build_partition(site, start, end):
    return build_fault("site", "partition", site, start, end) | {"isolation_interval": [start, end]}


LATE_VIEW = {"view4": {"end": 145}}
SUBTOTALS = {"event_counts_by_dataset": {"data": [1000, 4000]}, "event_count_by_site": {"site0": 500, "site1": 500}}
PERMITTED_CHANGES = {
    "none": {},
    "correct subtotals": {"view1": SUBTOTALS},
    "start within the lease of an ended query": {"duplicate": build_execution(4, 106.4)},
    "start within the lease of a partitioned site": {"partition": build_partition("site0", 109.6, 120)},
    "start during another site's partition": {"partition": build_partition("site1", 101, 120)},
    "start after a partition": {"partition": build_partition("site0", 102, 111.9)},
    "duplicate within the lease": {"duplicate": build_execution(0, 104.4)},
    "lag during a partition": LATE_VIEW | {"partition": build_fault("site", "partition", "site0", 131, 140)},
    "lag without a majority": LATE_VIEW
    | {name: build_fault("master", "kill", name, 131, 140) for name in ("master0", "master1")},
    "missing site": {"fault": build_fault("site", "partition", "site1", 101, None)},
    "failed connection during a fault": {
        "connect": {"type": "connect", "error": "UnavailableError", "start": 102, "end": 107}
    },
}
VIOLATING_CHANGES = {
    "range listed twice": ("ranges", {"view1": build_coverage([0, 1, 1])}),
    "range of another data set": (
        "ranges",
        {"view1": {"coverage": encode_ranges([("other", build_range(0)[1], 0, 1000)])}},
    ),
    "wrong event count": ("ranges", {"view1": {"event_count": 1001}}),
    "dropped missing range": (
        "ranges",
        {"view2": {"missing": encode_ranges(map(build_range, [4, 5, 6]))}, "result": None},
    ),
    "wrong count of a data set": ("ranges", {"view1": SUBTOTALS | {"event_counts_by_dataset": {"data": [500, 4000]}}}),
    "wrong count of a site": ("ranges", {"view1": SUBTOTALS | {"event_count_by_site": {"site0": 1500}}}),
    "stopped with missing ranges": (
        "ranges",
        {
            "view2": {"status": "stopped"},
            "result": {"type": "control", "action": "stop", "status": "stopped"},
        },
    ),
    "ranges of other contents": ("contents", {"view1": build_coverage([0, 2])}),
    "dropped outputs": ("contents", {"view1": {"digests": {}}}),
    "missing without a fault": ("missing", {"fault": None}),
    "missing with another worker's fault": ("missing", {"fault": {"target": "worker0"}}),
    "missing before the timeout": ("missing", {"fault": {"start": 103}}),
    "missing long after the fault": ("missing", {"fault": {"start": 80, "end": 92}}),
    "two commits with one sequence": ("immutability", {"audit_view": {"committed_at": 131}}),
    "stale response": ("regression", {"result": {"start": 112, "end": 113}}),
    "late view": ("lag", LATE_VIEW),
    "late view after a failover": ("lag", LATE_VIEW | {"kill": build_fault("master", "kill", "master0", 131, 140)}),
    "late view after a partition": (
        "lag",
        LATE_VIEW | {"partition": build_fault("site", "partition", "site0", 131, 134)},
    ),
    "silently incomplete result": ("status", {"result": {"raised": None}}),
    "unrequested stop": ("status", {name: {"status": "stopped"} for name in ("view4", "audit_view")}),
    "failed query": ("status", {name: {"status": "failed"} for name in ("view4", "audit_view")}),
    "unfinished query": ("liveness", {name: {"status": "running"} for name in ("view4", "audit_view")}),
    "saved chunk started again": ("redone", {"duplicate": build_execution(0, 104.6)}),
    "saved chunk never started": ("evidence", {"start3": None}),
    "start after the query's end": ("execution", {"duplicate": build_execution(4, 106.6)}),
    "start at a partitioned site": ("execution", {"partition": build_partition("site0", 109.4, 120)}),
    "commit time after the response": ("evidence", {"view1": {"committed_at": 103}}),
    "no audit": ("evidence", {"audit": None}),
    "failed second audit": (
        "error",
        {"audit2": {"type": "audit", "start": 300, "end": 301, "error": "UnavailableError", "message": ""}},
    ),
    "lost registration": ("durability", {"audit": {"counts_by_dataset": {}}}),
    "lost submission": ("durability", {"audit": {"name_by_query_id": {}}}),
    "duplicated submission": ("durability", {"audit": {"name_by_query_id": {"id": "query", "other": "query"}}}),
    "lost result": ("durability", {"audit_view": None}),
    "dropped replica": ("registration", {"placement": {"expected_replica_count": 2}}),
    "failed registration without a fault": (
        "error",
        {"register": {"error": "RegistrationError"}, "audit": {"counts_by_dataset": {}}},
    ),
    "failed registration with only a slow disk": (
        "error",
        {
            "register": {"error": "RegistrationError"},
            "audit": {"counts_by_dataset": {}},
            "fault2": build_fault("worker", "slow_disk", "worker0", 0, None),
        },
    ),
    "failed registration that took effect": ("registration", {"register": {"error": "RegistrationError", "end": 102}}),
    "start on a drained worker": (
        "execution",
        {"drain": {"type": "drain", "target": "worker0", "start": 110, "drained_at": 111, "end": 113}},
    ),
    "wrong estimate": ("sample", {"view1": {"scaled_event_count": 3999}}),
    "lost token": ("error", {"view1": {"error": "AuthenticationError"}}),
}


@pytest.mark.parametrize("name", PERMITTED_CHANGES)
def test_accepts_permitted_history(find_violated_rules, name):
    assert find_violated_rules(PERMITTED_CHANGES[name]) == set()


@pytest.mark.parametrize("name", VIOLATING_CHANGES)
def test_rejects_corrupted_history(find_violated_rules, name):
    expected_rule, changes = VIOLATING_CHANGES[name]
    assert find_violated_rules(changes) == {expected_rule}


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize("chunks", [[0], [0, 1, 1]])
def test_rejects_dropped_or_repeated_chunk(find_violated_rules, correct_records, reference, key, chunks):
    digests = correct_records["view1"]["digests"] | {key: compute_digest(reference.compute_output(key, chunks))}
    assert find_violated_rules({"view1": {"digests": digests}}) == {"contents"}


@pytest.mark.parametrize("fields", [None, {"action": "stop"}], ids=["unrequested resume", "ignored stop"])
def test_rejects_query_that_continues_without_a_resume_request(find_violated_rules, fields):
    assert find_violated_rules({"resume": fields}) == {"status", "execution"}


@pytest.mark.parametrize(
    ("faults", "expected_rules"),
    [
        ([("submaster", "kill", "site0")], {"lag"}),
        ([("master", "kill", "master0"), ("master", "kill", "master1")], {"lag"}),
        ([("site", "partition", "site0")], set()),
    ],
)
def test_strict_lag_rule_excuses_only_an_unreachable_site(find_violated_rules, faults, expected_rules):
    changes = LATE_VIEW | {f"outage{index}": build_fault(*fault, 131, 140) for index, fault in enumerate(faults)}
    assert find_violated_rules(changes) == set()
    assert find_violated_rules(changes, has_strict_lag=True) == expected_rules


def test_rejects_start_outside_the_datasets(find_violated_rules):
    assert find_violated_rules({"submit": {"datasets": [["data", "single", 0, 1]]}}) == {"ranges", "execution"}


def test_rejects_one_wrong_bit_in_a_large_result(find_violated_rules, correct_records, reference):
    values = reference.compute_output("large", list(range(LAYOUT.chunk_count)))
    values[1000, 1] = np.nextafter(values[1000, 1], np.inf)
    digests = correct_records["audit_view"]["digests"] | {"large": compute_digest(values)}
    assert find_violated_rules({"audit_view": {"digests": digests}}) == {"contents"}


def test_rejects_replaced_chunk_although_the_event_count_grows(find_violated_rules, reference):
    view = build_coverage([0, 7]) | build_digests(reference, [0, 7])
    assert find_violated_rules({"view1": view, "start7": build_execution(7, 101)}) == {"regression"}


def test_split_chunk_is_compared_part_by_part(find_violated_rules, reference):
    parts = [compute_signature(np.arange(*bounds)) for bounds in [(0, 250), (250, 500), (500, 1000)]]
    signature = {name: np.sum([part[name] for part in parts], axis=0) for name in ("event_count", "integers")}
    signature["floats"] = np.array([math.fsum(part["floats"][index] for part in parts) for index in range(4)])
    view = {"keys": ["signature"], "digests": {"signature": compute_digest(signature)}, "splits": [[0, 250]]}
    submission = {"submit": {"exceeds_memory": True}}

    assert find_violated_rules(submission | {"view1": view}) == set()
    assert find_violated_rules(submission | {"view1": view | {"splits": []}}) == {"contents"}
    assert find_violated_rules({"view1": view}) == {"ranges"}


def test_reference_equals_run_local(data_directory, correct_records):
    (user,) = (user for user in workloads.build_small_workload(8).users if user.name == "large")
    paths = {"data": "single/*.root"}
    view = livehist.run_local(user.build_analysis(), paths, root=data_directory, chunk_size=LAYOUT.chunk_size)

    assert view.outputs["large"].view().nbytes == 20_000_000
    assert summarize_view(view)["digests"] == correct_records["view4"]["digests"]


def test_skim_must_have_the_rows_of_its_coverage(find_violated_rules):
    events = np.concatenate([np.arange(500, 1000, SKIM_STEP), np.arange(0, 500, SKIM_STEP) + (1 << 32)])
    record = {"type": "download", "query_id": "id", "sequence": 2, "status": "incomplete", "row_count": len(events)}
    record |= build_coverage([4, 1]) | {"start": 105, "end": 106, "source": "user"}
    for rows, expected in [(events, set()), (events[1:], {"derived"}), (np.roll(events, 100), {"derived"})]:
        assert find_violated_rules({"download": record | {"digest": compute_digest(rows)}}) == expected
    assert find_violated_rules({"download": record | {"error": "ReadError", "message": "lost"}}) == {"derived"}


def test_calls_of_a_sample_are_its_runs_of_events_within_each_cluster():
    events = np.array([0, 1, 1, 1, 1, 0, 1, 0, 0, 0, 0, 1], bool)
    assert Layout(2, 6, 3).list_calls(events) == [(0, 1, 3), (0, 3, 5), (1, 0, 1), (1, 5, 6)]


@pytest.mark.parametrize(
    ("listed_stop", "content_stop", "late_starts", "expected_rules"),
    [(600, 600, [], set()), (550, 550, [], {"sample"}), (600, 599, [], {"contents"}), (600, 600, [500], {"redone"})],
    ids=["correct", "part of a call", "an event is absent", "a saved call is repeated"],
)
def test_sampled_query_is_checked_by_call(correct_records, listed_stop, content_stop, late_starts, expected_rules):
    def build_sampled_view(sequence, stop, content_stop):
        events = np.zeros(LAYOUT.file_count * LAYOUT.events_per_file, bool)
        events[400:content_stop] = True
        digests = {key: compute_digest(reference.compute_sampled_output(key, events)) for key in KEYS[:2]}
        fields = {"sequence": sequence, "committed_at": 110, "digests": digests, "keys": KEYS[:2]}
        return correct_records["view1"] | fields | {"coverage": encode_ranges([("data", name, 400, stop)])}

    reference, name, submission = Reference(LAYOUT), format_file_name("single", 0), correct_records["submit"]
    starts = [(100, 400), (100, 500), *((120, start) for start in late_starts)]
    fields = {"node": "worker0", "query_id": submission["query_id"], "file": name}
    records = [correct_records["setup"], submission | {"sample": 0.25}]
    records += [build_sampled_view(1, listed_stop, content_stop), build_sampled_view(2, 600, 600)]
    history = History(records + [fields | {"time": time, "start": start} for time, start in starts])
    violations = [*check_samples(history), *check_contents(history, reference), *check_executions(history, True)]
    assert {violation.rule for violation in violations} == expected_rules


@pytest.mark.parametrize(
    ("splits", "starts", "expected_rules"),
    [
        ([1000, 1250], [], set()),
        ([1000], [], {"contents"}),
        ([1000, 1250], [(120, 0, 2000)], {"redone"}),
        ([1000, 1250], [(120, 0, 1000)], set()),
    ],
    ids=["correct", "an unlisted split", "the divided chunk is repeated", "an unsaved subchunk starts"],
)
def test_divided_query_is_checked_by_event(correct_records, reference, splits, starts, expected_rules):
    name, calls = format_file_name("single", 0), [(0, 1000, 1250), (0, 1250, 2000), (1, 0, 2000)]
    ranges = [("data", name, 1000, 2000), ("data", format_file_name("single", 1), 0, 2000)]
    view = correct_records["view1"] | {"keys": KEYS[:2], "coverage": encode_ranges(ranges)}
    view["digests"] = {key: compute_digest(reference.sum_calls(key, calls)) for key in KEYS[:2]}
    records = [correct_records["setup"], correct_records["submit"] | {"may_divide": True}]
    records += [view | {"splits": [[0, entry] for entry in splits]}, build_execution(4, 100) | {"stop": 2000}]
    for time, start, stop in [(100, 1000, 1250), (100, 1250, 2000), *starts]:
        records.append(build_execution(0, time) | {"start": start, "stop": stop})
    violations = [*check_contents(history := History(records), reference), *check_executions(history, True)]
    assert {violation.rule for violation in violations} == expected_rules


def test_equal_samples_must_select_the_same_events(correct_records):
    def find_rules(second_chunks):
        records = [correct_records["setup"]]
        for query_id, chunks in enumerate([[0, 4], second_chunks]):
            fields = {"query_id": query_id, "sample": 0.25, "total_event_count": 1000}
            records += [correct_records["submit"] | fields, correct_records["view1"] | fields | build_coverage(chunks)]
        return {violation.rule for violation in check_samples(History(records))}

    assert find_rules([4]) == set()
    assert find_rules([5]) == {"sample"}


@pytest.mark.parametrize(
    ("step", "changes", "expected"),
    [
        ("whole", {}, set()),
        ("whole", {"reader_digest": "rows"}, {"privacy"}),
        ("whole", {"can_read_query": True}, {"privacy"}),
        ("share", {"reader_digest": None}, {"privacy"}),
        ("trial", {"owner_digest": "other rows"}, {"replacement"}),
        ("trial", {"status": "complete", "owner_digest": "half", "reader_digest": "half"}, {"replacement"}),
        ("trial", {"step": "forced"}, {"replacement"}),
        ("trial", {"step": "forced", "status": "complete", "owner_digest": "half", "reader_digest": "half"}, set()),
    ],
)
def test_skim_is_private_and_replaced_only_by_rule(find_violated_rules, step, changes, expected):
    entries = np.arange(0, LAYOUT.events_per_file, SKIM_STEP)
    digest = compute_digest(np.concatenate([entries, entries + (1 << 32)]))
    common = {"type": "publication", "owner": "a", "dataset": DATASET, "owner_digest": digest, "reader_digest": digest}
    common |= {"query_id": "other", "offset": 0, "failure": None, "can_read_query": False}
    records = {
        "whole": common | {"step": "whole", "start": 1, "status": "complete", "file_count": 2, "reader_digest": None},
        "share": common | {"step": "share", "start": 2},
        "trial": common | {"step": "trial", "start": 3, "status": "failed", "file_count": 1},
    }
    records[step] |= {name: compute_digest(entries) if value == "half" else value for name, value in changes.items()}
    assert find_violated_rules(records) == expected


def test_ranges_of_20000_files_are_compact():
    file_indexes = np.flatnonzero(np.random.default_rng(1).random(20_000) < 0.5)
    groups = encode_ranges(("data", format_file_name("single", index), 0, 40_000) for index in file_indexes)

    ((*group, decoded_indexes),) = decode_ranges(groups)
    assert group == ["data", "single", 0, 40_000]
    assert np.array_equal(decoded_indexes, file_indexes)
    assert len(str(groups)) < 5000


def test_reads_compressed_files_and_ignores_a_partial_line(tmp_path):
    (tmp_path / "a.jsonl").write_text('{"value": 1}\n{"val')
    (tmp_path / "b.jsonl.gz").write_bytes(gzip.compress(b'{"value": 2}\n'))
    (tmp_path / "c.jsonl.xz").write_bytes(lzma.compress(b'{"value": 3}\n'))
    assert [record["value"] for record in iter_records([tmp_path])] == [1, 2, 3]


def test_schedule_depends_only_on_the_seed():
    first, repeated, other = (list(draw_schedule(seed, FAULT_SEQUENCES[0], round_count=2)) for seed in (1, 1, 2))
    assert first == repeated != other


@pytest.mark.parametrize("edge", [2, 126, 128, 130])
def test_reference_spectrum_equals_hist_and_numpy_at_a_bin_edge(edge):
    muon_pt = np.nextafter(np.float32(edge), np.float32([0, edge, np.inf]))
    weights = np.float32([1, 2, 4])
    columns = {"Muon_pt": muon_pt[:, np.newaxis], "genWeight": weights}

    spectrum = _compute_spectrum(columns)

    assert compute_digest(spectrum) == compute_digest(process_spectrum(ak.Array(columns)))
    assert np.array_equal(spectrum[:, 0], np.histogram(muon_pt, 64, (0, 128), weights=weights)[0])
