"""Workers' recorders and the leader's tables, connected on a simulated clock."""

import time
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from livehist.model.codec import decode, encode
from livehist.model.control_messages import Report
from livehist.model.job_events import JobEvents, WaitReason
from livehist.model.queries import Usage
from livehist.model.time_breakdown import TimeBreakdown
from livehist.timeline.counters import Counter, create_counters, read_counters
from livehist.timeline.job_workers import JobWorkers
from livehist.timeline.machines import MachineTable
from livehist.timeline.recorder import Recorder

SUBMITTED_AT = 1e9
STEP_SECONDS = 0.5


class Worker:
    """Runs `chunk_count` chunks of `chunk_seconds` from `start_seconds`, and reads 100 MB/s meanwhile."""

    def __init__(self, index, chunk_count=4, chunk_seconds=1.0, start_seconds=0.5, activity=Counter.COMPUTING):
        self.name, self.host, self.incarnation = f"worker{index}", f"host{index}", "first"
        self.chunk_indexes = list(range(1000 * index, 1000 * index + chunk_count))
        self.chunk_seconds, self.start_seconds, self.activity = chunk_seconds, start_seconds, activity
        self.waiting_seconds, self.clock_offset, self.is_silent = {}, 0.0, False
        self.restart()

    def restart(self):
        self.counters, self.stop_seconds = create_counters(), None
        self.recorder = Recorder(1, self.counters.copy)

    def advance(self, seconds):
        """Return its report at `seconds`, and the chunks that have just finished."""
        is_running, events, finished = self.stop_seconds is not None, [], BitMap()
        self.counters[self.activity if is_running else Counter.BLOCKED] += STEP_SECONDS
        self.counters[Counter.DISK_READ_BYTES] += is_running * 100e6 * STEP_SECONDS
        if is_running and seconds >= self.stop_seconds:
            finished, self.stop_seconds = BitMap([self.chunk_indexes.pop(0)]), None
            self.recorder.finish_run(0, finished, self.chunk_seconds)
            cpu_seconds = self.chunk_seconds if self.activity is Counter.COMPUTING else 1.0
            usage = Usage(1, slot_seconds=self.chunk_seconds, cpu_seconds=cpu_seconds)
            events = [JobEvents("job", 1, usage, waiting_seconds=self.waiting_seconds)]
        if self.stop_seconds is None and self.chunk_indexes and seconds >= self.start_seconds:
            file = SimpleNamespace(name="root://user:secret@host//events.root")
            self.recorder.start_run(
                0, "job", [SimpleNamespace(index=self.chunk_indexes[0], start=0, stop=10, file=file)]
            )
            self.stop_seconds = seconds + self.chunk_seconds
        report = Report(self.name, f"{self.host}:1", self.incarnation, 1, 0.0, "", 0, job_events=events)
        self.recorder.annotate_report(report)
        return decode(encode(report), Report), finished


class Cluster:
    """A chunk's outputs reach the leader one step after its end."""

    def __init__(self, workers, monkeypatch):
        self.workers, self.seconds, self._clock_offset, self._finished = workers, 0.0, 0.0, []
        monkeypatch.setattr(time, "time", lambda: SUBMITTED_AT + self.seconds + self._clock_offset)
        self.machines, self.job = MachineTable(), JobWorkers()

    def run_until(self, stop_seconds):
        while self.seconds < stop_seconds:
            self.seconds += STEP_SECONDS
            for coverage in filter(None, self._finished):
                self.job.record_batch(coverage)
            self._finished = [self._advance_worker(worker) for worker in self.workers if not worker.is_silent]

    def build_breakdown(self, is_final=True):
        return decode(encode(self.job.build_breakdown(SUBMITTED_AT, is_final)), TimeBreakdown)

    def _advance_worker(self, worker):
        self._clock_offset = worker.clock_offset
        report, finished = worker.advance(self.seconds)
        self._clock_offset = 0.0
        for telemetry in report.telemetry:
            history = self.machines.add_telemetry(telemetry, "site", time.time())
            if record := telemetry.records.get("job"):
                self.job.set_record(worker.name, record, history)
        return finished


def list_phase_times(breakdown):
    return [(item.half_seconds, item.ninety_percent_seconds, item.last_seconds) for item in breakdown.phases]


def test_phases_and_machine_time_of_workers_with_one_to_ten_chunks(monkeypatch):
    cluster = Cluster([Worker(index, chunk_count=index) for index in range(1, 11)], monkeypatch)
    cluster.run_until(11)
    breakdown = cluster.build_breakdown()
    assert list_phase_times(breakdown) == [(0.5, 0.5, 0.5), (1.5, 1.5, 1.5), (5.5, 9.5, 10.5), (6, 10, 11)]
    usage = breakdown.main_usage
    assert usage.seconds == 9.5
    assert (usage.computing, usage.without_chunks, usage.blocked) == pytest.approx((54 / 90, 36 / 90, 0), abs=0.01)
    assert (breakdown.total_usage.disk_read_bytes, breakdown.total_usage.event_count) == (5500e6, 550)
    assert (breakdown.slot_seconds, breakdown.lost_worker_count) == (55, 0)
    assert [worker.name for worker in breakdown.last_workers] == ["worker10", "worker9", "worker8"]


@pytest.mark.parametrize(
    ("options", "waiting_seconds", "cause"),
    [
        ({"chunk_count": 12}, {}, "had more events"),
        ({"start_seconds": 8.5}, {}, "got its first chunk late"),
        ({"chunk_seconds": 3}, {}, "needed more CPU time per event"),
        ({"chunk_seconds": 12, "chunk_count": 1}, {}, "had a long chunk"),
        ({"chunk_seconds": 3, "activity": Counter.DISK}, {}, "waited for its disk, or slept"),
        ({"chunk_seconds": 3, "activity": Counter.BLOCKED}, {WaitReason.BYTES: 2}, "waited for bytes from other nodes"),
        ({"chunk_seconds": 3, "activity": Counter.STOLEN}, {}, "lost its cores to the hypervisor"),
    ],
)
def test_last_worker_has_its_cause(monkeypatch, options, waiting_seconds, cause):
    late_worker = Worker(9, **options)
    late_worker.waiting_seconds = waiting_seconds
    cluster = Cluster([late_worker, *map(Worker, range(9))], monkeypatch)
    cluster.run_until(13)
    last, other, _ = cluster.build_breakdown().last_workers
    assert (last.name, last.seconds, last.cause) == ("worker9", 12.5, cause)
    assert last.excess_seconds >= 8
    assert (other.seconds, other.cause) == (4.5, "none")


def test_wait_for_bytes_before_the_first_run_names_its_source(monkeypatch):
    late_worker = Worker(9, chunk_count=1, start_seconds=11.5)
    cluster = Cluster([late_worker, *map(Worker, range(9))], monkeypatch)
    cluster.run_until(10)
    events = JobEvents("job", 1, waiting_seconds={WaitReason.BYTES: 9.5})
    late_worker.recorder.annotate_report(Report("worker9", "host9:1", "first", 1, 0.0, "", 0, job_events=[events]))
    for index, root in enumerate(["slow-disk", "fast-disk"], start=1):
        chunk = SimpleNamespace(index=index, start=0, stop=10, file=SimpleNamespace(name="a.root", replicas=[root]))
        late_worker.recorder.start_run(index, "job", [chunk], {"fast-disk": "host1:1", "slow-disk": "host2:1"})
        cluster.run_until(10 + index * STEP_SECONDS)
        late_worker.recorder.finish_run(index, BitMap([index]), STEP_SECONDS)
    cluster.run_until(13)
    last = cluster.build_breakdown().last_workers[0]
    assert (last.cause, last.excess_seconds) == ("waited for bytes from other nodes, longest from slow-disk", 9.5)


def test_suspension_of_a_cancelled_run_is_not_blamed_on_the_attempt(monkeypatch):
    late_worker = Worker(9, start_seconds=8.5)
    late_worker.waiting_seconds = {WaitReason.SUSPENSION: 7.5 / 4}
    cluster = Cluster([late_worker, *map(Worker, range(9))], monkeypatch)
    late_worker.recorder.start_run(1, "job", [SimpleNamespace(index=1, file=SimpleNamespace(name="events.root"))])
    cluster.run_until(8)
    late_worker.recorder.finish_run(1, None, active_seconds=0.5)
    cluster.run_until(13)
    last = cluster.build_breakdown().last_workers[0]
    assert (last.cause, last.excess_seconds) == ("ran other queries", 7.5)


def test_running_query_shows_the_worker_that_holds_it_without_credentials(monkeypatch):
    cluster = Cluster([Worker(9, chunk_seconds=100), *map(Worker, range(9))], monkeypatch)
    assert str(cluster.build_breakdown(is_final=False)) == "No worker has reported a chunk."
    cluster.run_until(20)
    breakdown = cluster.build_breakdown(is_final=False)
    assert list_phase_times(breakdown)[1:] == [(1.5, 1.5, None), (4.5, 4.5, None), (5, 5, None)]
    last = breakdown.last_workers[0]
    assert (last.name, last.is_running, last.cause) == ("worker9", True, "has an unfinished chunk")
    assert "events.root" in str(breakdown)
    assert "secret" not in str(breakdown)
    assert list_phase_times(cluster.build_breakdown())[2] == (4.5, 4.5, 4.5)


@pytest.mark.parametrize("clock_offset", [-3600, 3600])
def test_wrong_clock_of_a_worker_changes_nothing(monkeypatch, clock_offset):
    breakdowns = []
    for offset in (0, clock_offset):
        cluster = Cluster([Worker(0), Worker(1, chunk_count=6, start_seconds=2)], monkeypatch)
        cluster.workers[1].clock_offset = offset
        cluster.run_until(9)
        breakdowns.append(cluster.build_breakdown())
    assert breakdowns[0] == breakdowns[1]


def test_silent_and_restarted_workers_are_lost_and_keep_their_counters(monkeypatch):
    cluster = Cluster([Worker(0, chunk_count=20), Worker(1), Worker(2, chunk_count=3), Worker(3, 1)], monkeypatch)
    cluster.run_until(3.5)
    cluster.workers[1].is_silent, cluster.workers[2].incarnation = True, "second"
    cluster.workers[2].restart()
    cluster.run_until(21)
    breakdown = cluster.build_breakdown()
    assert (breakdown.lost_worker_count, breakdown.total_usage.disk_read_bytes) == (2, 2700e6)
    causes = [worker.cause for worker in breakdown.last_workers]
    assert causes == ["had more events, and other workers left", *2 * ["was drained, lost, cut off or restarted"]]
    assert cluster.machines.measure_recent_usage(time.time()).keys() == {"worker0", "worker2", "worker3"}


def test_new_leader_omits_earlier_time_of_a_worker_whose_first_report_has_no_sample(monkeypatch):
    cluster = Cluster([worker := Worker(0, chunk_count=10, start_seconds=100)], monkeypatch)
    cluster.run_until(100)
    cluster.machines, cluster.job = MachineTable(), JobWorkers()
    chunk = SimpleNamespace(file=SimpleNamespace(name="events.root"))
    worker.recorder.start_run(1, "job", [chunk])  # A second run changes the record between two samples.
    cluster.run_until(105)
    usage = cluster.build_breakdown().total_usage
    assert (usage.computing, usage.without_chunks) == (1, 0)


def test_workers_of_one_host_count_its_bytes_once(monkeypatch):
    cluster = Cluster([Worker(0), Worker(1)], monkeypatch)
    cluster.workers[1].host = cluster.workers[0].host
    cluster.run_until(5)
    usage = cluster.build_breakdown().total_usage
    assert (usage.disk_read_bytes, usage.event_count) == (400e6, 80)


def test_summaries_of_many_workers_are_reused_but_the_final_one_is_current(monkeypatch):
    cluster = Cluster([Worker(index, chunk_count=10) for index in range(500)], monkeypatch)

    def get_progress():
        usage = cluster.machines.measure_recent_usage(time.time())["worker0"]
        return cluster.build_breakdown(is_final=False).slot_seconds, usage.event_count

    cluster.run_until(1.5)
    assert get_progress() == (500, 10)
    cluster.run_until(2.5)
    assert (get_progress(), cluster.build_breakdown().slot_seconds) == ((500, 10), 1000)
    cluster.run_until(3)
    assert get_progress() == (1000, 20)


def test_long_query_keeps_few_samples_and_batches(monkeypatch):
    cluster = Cluster([Worker(0), Worker(1, chunk_count=5000)], monkeypatch)
    cluster.run_until(4990)
    usage = cluster.machines.measure_recent_usage(time.time())["worker1"]
    assert (usage.event_count / usage.seconds, usage.computing) == pytest.approx((10, 1), rel=0.1)
    cluster.run_until(5001)
    breakdown = cluster.build_breakdown()
    assert list_phase_times(breakdown)[3] == (5, 5001, 5001)
    assert breakdown.total_usage.disk_read_bytes == 5004 * 100e6
    assert len(cluster.job._batches) < 150
    assert len(cluster.machines._histories["worker1"]._samples) < 100


def test_counters_are_read_for_the_usable_cores_and_the_busiest_interface(tmp_path, monkeypatch):
    (tmp_path / "net").mkdir()
    rows = ["cpu  9 9 9 9 9 9 9 9 0 0", "cpu0 9 9 9 9 9 9 9 9 0 0", "cpu1 700 100 300 400 500 10 20 600 0 0", "intr 1"]
    (tmp_path / "stat").write_text("\n".join(rows))
    (tmp_path / "vmstat").write_text("nr_dirty 1\npgpgin 2\npgpgout 3\npswpin 0\n")
    interfaces = [f"{name}:{count} 0 0 0 0 0 0 0 {2 * count} 0" for name, count in {"lo": 90, "a": 7, "b": 5}.items()]
    (tmp_path / "net/dev").write_text("\n".join(["header", "header", *interfaces]))
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {1})
    monkeypatch.setattr("os.times", lambda: SimpleNamespace(user=2, system=1))
    assert read_counters(tmp_path)[1:].tolist() == pytest.approx([6, 2, 5, 3.3, 6, 4, 0, 2048, 3072, 7, 14, 0])


def test_unreadable_counters_leave_the_phases(monkeypatch, tmp_path):
    cluster = Cluster([Worker(0)], monkeypatch)
    cluster.workers[0].recorder = Recorder(1, lambda: read_counters(tmp_path))
    cluster.run_until(5)
    breakdown = cluster.build_breakdown()
    assert (breakdown.phases[2].last_seconds, breakdown.total_usage.computing) == (4.5, 0)
