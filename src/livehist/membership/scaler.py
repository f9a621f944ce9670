"""The loop of `livehist pool run`."""

import logging
import math
import time
from collections.abc import Callable

from livehist.errors import LivehistError, UnavailableError
from livehist.membership.batch_jobs import BatchJobs
from livehist.membership.scaling import ScalingPolicy
from livehist.model.plurals import format_count
from livehist.model.pool_messages import Demand

DEMAND_INTERVAL_SECONDS = 0.5
STATUS_INTERVAL_SECONDS = 5.0  # Spares the batch system's controller.
MAX_SUBMISSIONS_PER_STEP = 20  # The demand may change meanwhile.
MAX_FAILED_ROUND_COUNT = 3

logger = logging.getLogger(__name__)


class Scaler:
    """`get_demand` takes the number of jobs. While it is being called, queries wait for a first worker."""

    def __init__(self, jobs: BatchJobs, policy: ScalingPolicy, get_demand: Callable[[int], Demand]) -> None:
        self._jobs = jobs
        self._policy = policy
        self._get_demand = get_demand
        self._status_time = self._submission_time = -math.inf  # When the next of each is due.
        self._failed_round_count = 0  # Of those in which jobs ended or were refused, since the pool last had a worker.

    def run(self) -> None:
        """Scale the pool until an exception, such as `KeyboardInterrupt`. Then cancel every job."""
        try:
            while True:
                try:
                    self.scale_pool(time.monotonic())
                except UnavailableError as error:
                    logger.warning("keeping %s: %s", format_count(len(self._jobs), "job"), error)
                time.sleep(DEMAND_INTERVAL_SECONDS)
        finally:
            logger.info("cancelling %s", format_count(len(self._jobs), "job"))
            self._jobs.cancel_jobs(len(self._jobs))

    def scale_pool(self, now: float) -> None:
        demand = self._get_demand(len(self._jobs))
        if demand.worker_count:
            self._failed_round_count = 0
        if now >= self._status_time:
            self._status_time = now + STATUS_INTERVAL_SECONDS
            if descriptions := self._jobs.take_ended_jobs():
                self._record_failures(descriptions)
        previous_count = len(self._jobs)
        min_count, max_count = self._policy.compute_job_range(demand, now)
        self._jobs.cancel_jobs(max(0, previous_count - max_count))
        if now >= self._submission_time:
            try:
                for _ in range(min(min_count - previous_count, MAX_SUBMISSIONS_PER_STEP)):
                    self._jobs.submit_job()
            except LivehistError as error:  # The account may have reached its limit of jobs.
                self._submission_time = now + STATUS_INTERVAL_SECONDS
                self._record_failures([str(error)])
        if len(self._jobs) != previous_count:
            logger.info(
                "%s, %s; %s with about %.0f s of slot time left",
                format_count(len(self._jobs), "job"),
                format_count(demand.worker_count, "worker"),
                format_count(demand.query_count, "query", "queries"),
                demand.slot_seconds,
            )

    def _record_failures(self, descriptions: list[str]) -> None:
        self._failed_round_count += not len(self._jobs)
        is_final = self._failed_round_count >= MAX_FAILED_ROUND_COUNT
        for description in descriptions[:-1] if is_final else descriptions:
            logger.warning("%s", description)
        if is_final:
            raise LivehistError(f"no job has become a worker in {MAX_FAILED_ROUND_COUNT} attempts; {descriptions[-1]}")
