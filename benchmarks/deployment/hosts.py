"""The machines of a benchmark cluster, and the topology that follows from their order."""

from collections import Counter
from typing import NamedTuple

from benchmarks.uneven.layout import BLOCK_SIZE, SITE_COUNT
from livehist.deploy.topology import SiteSpec, Topology, WorkerSpec

MASTER_COUNT = 3


class Hosts(NamedTuple):
    """`workers` are numbered site by site. A host may have several nodes."""

    masters: list[str]
    submasters: list[str]
    workers: list[str]

    @classmethod
    def from_file(cls, path):
        """`path` lists the masters, then one sub-master per site, then the workers, separated by white space."""
        names, server_count = path.read_text().split(), MASTER_COUNT + SITE_COUNT
        if len(names) <= server_count or (len(names) - server_count) % SITE_COUNT:
            raise ValueError(f"{path} has {len(names)} hosts, expected {server_count} and a multiple of {SITE_COUNT}")
        return cls(names[:MASTER_COUNT], names[MASTER_COUNT:server_count], names[server_count:])

    def list_worker_indexes(self, host):
        return [index for index, name in enumerate(self.workers) if name == host]

    def build_topology(self, state_directory, root_by_worker, log_directory):
        site_size = len(self.workers) // SITE_COUNT
        workers = [
            WorkerSpec(host=host, slot_count=1, local_roots={"disk": str(root)})
            for host, root in zip(self.workers, root_by_worker, strict=True)
        ]
        return Topology(
            sites={
                f"site{index}": SiteSpec(submaster=host, workers=workers[index * site_size : (index + 1) * site_size])
                for index, host in enumerate(self.submasters)
            },
            masters=self.masters,
            state_directory=str(state_directory),
            metrics_host="0.0.0.0",
            execution_log_directory=str(log_directory),
        )


def find_busiest_sole_holder(layout):
    """Return the index of the worker with the most events in uneven files that have no other replica."""
    event_counts = Counter()
    for plan in map(layout.plan_file, range(layout.file_count)):
        if len(plan.workers) == 1:
            event_counts[plan.workers[0]] += len(plan.blocks) * BLOCK_SIZE
    return event_counts.most_common(1)[0][0]
