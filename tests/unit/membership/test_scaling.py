import pytest

from livehist.errors import LivehistError
from livehist.membership.scaler import STATUS_INTERVAL_SECONDS, Scaler
from livehist.membership.scaling import ScalingPolicy
from livehist.model.pool_messages import Demand

NO_DEMAND = Demand(0, 0, 0.0, 0, 0, 0)


def create_policy(min_job_count=0):
    return ScalingPolicy(min_job_count, max_job_count=50, slots_per_job=4, target_seconds=10, idle_seconds=60)


@pytest.mark.parametrize(
    ("demand", "expected_count"),
    [
        (NO_DEMAND, 0),
        (Demand(1, 0, 0.0, 0, 0, 0), 1),
        (Demand(1, 1000, 400.0, 0, 0, 0), 10),
        (Demand(1, 5, 400.0, 0, 0, 0), 2),
        (Demand(1, 1000, 400.0, 32, 0, 0), 2),
        (Demand(1, 1000, 400.0, 64, 0, 0), 0),
        (Demand(1, 1000, 400.0, 0, 2, 16), 5),
        (Demand(9, 100_000, 1e6, 0, 0, 0), 50),
    ],
)
def test_jobs_follow_the_work(demand, expected_count):
    assert create_policy().compute_job_range(demand, 0) == (expected_count, expected_count)


def test_jobs_stay_for_the_idle_time_and_the_minimum_for_good():
    policy = create_policy(min_job_count=1)
    policy.compute_job_range(Demand(1, 1000, 400.0, 0, 0, 0), 0)
    assert policy.compute_job_range(Demand(1, 1000, 120.0, 0, 0, 0), 30) == (3, 10)
    assert [policy.compute_job_range(NO_DEMAND, now) for now in (59, 61, 91)] == [(1, 10), (1, 3), (1, 1)]


class FailingJobs(list):
    def submit_job(self):
        self.append("job has ended: cannot join")

    def cancel_jobs(self, count):
        del self[:count]

    def take_ended_jobs(self):
        return [self.pop() for _ in range(len(self))]


def test_jobs_that_never_become_workers_end_the_scaler_with_their_cause(caplog):
    scaler = Scaler(FailingJobs(), create_policy(min_job_count=2), lambda _: NO_DEMAND)
    for index in range(3):
        scaler.scale_pool(index * STATUS_INTERVAL_SECONDS)
    with pytest.raises(LivehistError, match=r"in 3 attempts.*cannot join"):
        scaler.scale_pool(3 * STATUS_INTERVAL_SECONDS)
    assert caplog.text.count("cannot join") == 5  # The error has the sixth.
