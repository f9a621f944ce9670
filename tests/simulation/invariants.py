"""Checks on the private state of the servers. They find a fault before it becomes visible, and they find leaks."""

from pyroaring import BitMap

from tests.simulation.cluster import get_leader, get_parent
from tests.simulation.kernel import Violation


def list_ledger_errors(ledger):
    holders = ledger.holders.values()
    held = BitMap().union(BitMap(), *(holder.held for holder in holders))
    claimed = BitMap().union(BitMap(), *(holder.claimed for holder in holders))
    rules = {
        "pending is owned - received - held": ledger.pending == ledger.owned - ledger.received - held,
        "claimed is the union of the holders' claims": ledger.claimed == claimed,
        "a chunk has one claim": len(claimed) == sum(len(holder.claimed) for holder in holders),
        "a holder holds its claims": all(holder.claimed.issubset(holder.held) for holder in holders),
        "claimed and received are disjoint": not claimed.intersect(ledger.received),
        "claimed and received are owned": (claimed | ledger.received).issubset(ledger.owned),
    }
    return [rule for rule, is_true in rules.items() if not is_true]


def check_invariants(world):
    for host in world.hosts.values():
        if host.process.is_alive and (parent := get_parent(host)):
            for job_id, job in parent.jobs.items():
                errors = list_ledger_errors(job.ledger)
                names = {name for name, child in parent.children.items() if job_id in child.job_ids}
                if names != job.ledger.holders.keys():
                    errors.append("the holders are the children that list the job")
                if host.role == "submaster" and BitMap(job.chunks) != job.ledger.owned:
                    errors.append("the site knows exactly the chunks that it owns")
                if errors:
                    raise Violation("invariant", f"job {job_id} at {host} breaks the rules {errors}")


def list_leaks(world, referenced_blobs):
    """Return what remains although every query has ended. The list must become empty."""
    leaks = []
    masters = [host for host in world.list_hosts("master") if host.process.is_alive]
    # Only a sub-master can tell a worker that a job has ended, or renew the lease that its suspended runs need.
    has_submaster = not all(host.is_destroyed for host in world.list_hosts("submaster"))
    for host in world.hosts.values():
        if not host.process.is_alive and not host.is_destroyed:
            leaks.append(f"{host} has not restarted")
        elif host.process.is_alive:
            resources = _list_resources(host)
            if host.role == "worker" and not has_submaster:
                del resources["jobs"], resources["queued packets"], resources["suspended runs"]
            if host.disk is not None:
                resources["files"] = sorted(host.disk.blobs.keys() - referenced_blobs)
            leaks += [f"{host.role} {host} has {name}: {value}" for name, value in resources.items() if value]
    for name in sorted(referenced_blobs):
        if 2 * sum(name in host.disk.blobs for host in masters) <= len(world.list_hosts("master")):
            leaks.append(f"blob {name} was not copied to a majority again")
    if sum(get_leader(host) is not None for host in masters) != 1:
        leaks.append("the number of leaders is not 1")
    return leaks


def _list_resources(host):
    resources, server = {}, host.server
    if parent := get_parent(host):
        resources["plans"] = [*parent._planner._due_times, *set().union(*parent._planner._backlogs.values())]
        resources["jobs"] = [*parent.jobs, *(job_id for child in parent.children.values() for job_id in child.job_ids)]
    if host.role == "master" and parent:
        leader = get_leader(host)
        resources["queries"] = [*leader._runner.committers, *(query.id for query in leader._runner.list_active())]
        resources["flush schedules"] = list(parent.flush_schedules)
        resources["admissions"] = sum(map(len, leader._runner.admission._admitted_by_user.values()))
        resources["job queues"] = list(parent._queues._queues)
        resources["protected blobs"] = sorted(leader._blobs.get_protected_names())
    elif host.role == "submaster":
        resources["outboxes"] = list(server._machine._outboxes)
        resources["deliveries"] = len(server._sender._deliveries)
        resources["parts"] = [*server._receiver.arrivals, *server._sender._predictions, *server._sender._part_names]
        resources["packets"] = sum(map(len, parent._packets._queues.values()))
        resources["busy slots"] = parent.count_busy_slots()
        resources["offers"] = sum(map(len, parent._packets._offers.values()))
        resources["flushes"] = [*parent._rounds, *parent._flushes, *parent._changed_flushes]
    elif host.role == "worker":
        resources["jobs"] = [*server._machine._queues, *server._machine.outputs._jobs]
        resources["suspended runs"] = [run for run in server._run_tasks if run.is_suspended]
        resources["runs"] = [
            run for run in server._run_tasks if not run.is_suspended
        ] + server._machine.slots.active_runs
        resources["sums of shards"] = list(server._outputs._sums)
        resources["queued packets"] = list(server._machine.slots._queues)
    return resources
