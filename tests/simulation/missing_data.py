"""The checks of P4 on missing ranges: they complete the coverage, and only unavailable data is missing."""

from livehist.control.parent import STARVED_GRACE_SECONDS
from livehist.master.failed_chunks import MAX_CRASH_COUNT
from livehist.model.files import is_url
from livehist.model.queries import Status
from tests.simulation.divisions import get_chunk, list_all_chunks
from tests.simulation.kernel import Violation

# A worker may spend 1.5 s on each of two other sub-masters before it reaches its own, which then tells the master.
REATTACH_SECONDS = 5.0
# The time that a failure takes to reach the master while no fault delays it.
NOTICE_SECONDS = 0.5


def check_partition(scenario, query, view):
    """Check, without the chunk plan, that coverage and missing ranges list every selected entry exactly once."""
    expected_stops = {}
    for dataset in query.datasets:
        files, options = scenario.datasets[dataset], query.options
        remaining = sum(file.entry_count for file in files)
        remaining = min(max(1, round(remaining * (options.fraction or 1))), options.max_events or remaining)
        for file in files:
            if entry_count := min(file.entry_count, remaining):
                expected_stops[dataset, file.name] = entry_count
                remaining -= entry_count
    stops = {}
    for dataset, name, start, stop in sorted(item[:4] for item in [*view.coverage, *view.missing]):
        if start != stops.get((dataset, name), 0):
            raise Violation("P4", f"{view} has a gap or an overlap before entry {start} of {name}")
        stops[dataset, name] = stop
    if stops != expected_stops or bool(view.missing) != (view.status is Status.INCOMPLETE):
        raise Violation("P4", f"the coverage and the missing ranges {view.missing} of {view} omit entries")


def check_missing_chunks(world, history, state):
    """Check the verdict "incomplete" at the instant of its commit."""
    query, job_id, now = history.query, f"{state.info.id}.{state.attempt}", world.kernel.now
    timeout = query.options.unavailable_timeout / (1 + world.scenario.max_clock_drift)
    if all("no space" in reason.lower() for reason in state.missing_chunks_by_reason):
        check_full_disk(world, job_id, history.started_at, timeout)
        return
    for index in list_all_chunks(query, state.coverage, *state.missing_chunks_by_reason.values()) - state.coverage:
        if history.crash_counts[job_id, index] >= MAX_CRASH_COUNT:
            world.counts["chunk missing after repeated crashes"] += 1
            continue
        file = get_chunk(query, index).file
        for replica in file.replicas:
            failure_times = history.read_failure_times[job_id, index, replica]
            if _was_unreachable(world, replica, history.started_at):
                timeout_at = history.started_at + timeout
            else:
                timeout_at = min(failure_times, default=now) + timeout
            if now < timeout_at:
                raise Violation("P4", f"chunk {index} of {job_id} was reported missing before unavailable_timeout")
            if not (
                (file.name, replica) in world.scenario.corrupt_replicas
                or (failure_times and _is_current_failure(world, failure_times[-1], timeout_at))
                or _was_unreachable(world, replica, now)
            ):
                raise Violation("P4", f"chunk {index} of {job_id} was reported missing, but {replica} is available")


def check_full_disk(world, job_id, started_at, timeout):
    world.counts["query incomplete because of full disks"] += 1
    if world.kernel.now < started_at + timeout:
        raise Violation("P4", f"{job_id} did not wait for disk space for unavailable_timeout")
    masters = world.list_hosts("master")
    is_recent = any(world.kernel.now < host.disturbed_until + REATTACH_SECONDS for host in masters)
    faulty_count = sum(host.is_destroyed or started_at < host.disturbed_until + REATTACH_SECONDS for host in masters)
    if not (is_recent and 2 * faulty_count > len(masters) and any(host.disk.has_been_full for host in masters)):
        raise Violation("P4", f"{job_id} ended for lack of disk space, but the masters have space")


def is_unstartable(world, history, state):
    """Return whether the query was right to fail because no worker could start its code or store its files."""
    query, workers = history.query, world.list_hosts("worker")
    timeout = query.options.unavailable_timeout / (1 + world.scenario.max_clock_drift)
    if "cannot store a derived file" in state.info.error and world.kernel.now >= history.started_at + timeout:
        others = [
            host
            for host in workers
            if not (world.has_condition("full disk", host) or _has_failed_to_store(world, history, host, timeout))
        ]
        return others != workers and all(was_detached(world, host, history.started_at) for host in others)
    return (
        "cannot start an executor" in state.info.error
        and world.kernel.now >= history.started_at + timeout
        and all(
            host.name in query.unstartable_workers or was_detached(world, host, history.started_at) for host in workers
        )
    )


def _has_failed_to_store(world, history, host, timeout):
    """Return whether injected faults have failed all of its runs for `timeout`, and it has only one peer to copy to."""
    runs = [(start, end) for start, end in history.failed_store_runs[host] if start >= history.started_at]
    has_other_peers = len(world.list_hosts("worker") + world.list_hosts("submaster")) > 2
    if not runs or has_other_peers or any(start >= world.faults_end_at for start, _ in runs):
        return False
    return runs[-1][1] - runs[0][1] >= timeout


def _is_current_failure(world, failed_at, timeout_at):
    """Return whether the master can have learned of the failure after the timeout. An older one needs a retry."""
    is_delayed = any(host.disturbed_until + REATTACH_SECONDS >= timeout_at for host in world.hosts.values())
    return is_delayed or failed_at + NOTICE_SECONDS >= timeout_at


def _was_unreachable(world, replica, since):
    """Return whether every server of `replica`, or every worker, may have been detached at some time after `since`."""
    servers = [host for host in world.hosts.values() if replica in host.root_names]
    groups = [world.list_hosts("worker")] if is_url(replica) else [world.list_hosts("worker"), servers]
    return any(all(was_detached(world, host, since) for host in hosts) for hosts in groups)


def was_detached(world, host, since):
    path = [host, world.hosts[host.site], *world.list_hosts("master")]
    if host.role == "worker" and max(item.disturbed_until for item in path[:2]) > 0:
        path += world.list_hosts("submaster")  # It may have moved to another site.
    is_lost = host.is_destroyed or all(item.is_destroyed for item in world.list_hosts("submaster"))
    seconds = REATTACH_SECONDS + STARVED_GRACE_SECONDS * (host.cpu_slowdown > 1)
    return is_lost or any(since < item.disturbed_until + seconds for item in path)
