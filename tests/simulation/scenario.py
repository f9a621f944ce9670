"""What a seed decides before the run: topology, data, queries, limits and fault rates."""

import hashlib
from dataclasses import dataclass, field
from random import Random

from livehist.model.chunks import PLAN_VERSION, ChunkPlan
from livehist.model.files import FileRecord
from livehist.model.queries import QueryOptions
from tests.simulation.kernel import Clock
from tests.simulation.memory import EXECUTOR_LIMITS
from tests.simulation.world import Host

MEMORY_SEED_PERIOD = 4  # In one seed of this many, chunks need memory.
INLINE_SEED_PERIOD = 3  # In one seed of this many, small live totals are stored in their state records.
MAX_FAULT_RATES = {
    "message loss": 0.4,
    "message duplication": 0.3,
    "message delay": 0.4,
    "request loss": 0.2,
    "request duplication": 0.2,
    "response loss": 0.2,
    "transaction applied without a response": 0.3,
    "transaction applied late": 0.2,
    "metadata request loss": 0.2,
    "metadata delay": 0.2,
    "disk read error": 0.3,
    "event read error": 0.4,
    "hung read": 0.05,
    "executor crash": 0.2,
}
EPISODES = (
    *("crash_host", "crash_host", "crash_site", "crash_cluster", "pause_host", "pause_host", "replace_disk"),
    *("isolate_host", "isolate_site", "cut_link", "delay_link", "slow_down_link", "slow_down_worker"),
    *("slow_down_disk", "fill_disk", "disconnect_metadata", "fail_root", "step_wall_clock", "destroy_hosts"),
    *("isolate_master_from_sites", "depose_leader", "pause_site"),
)
# Some failures need several rare conditions at once. A seed with a focus combines them, and has only these episodes.
EPISODES_BY_FOCUS = {
    "failover": ("depose_leader", "depose_leader", "isolate_master_from_sites", "replace_disk"),
    "long outage": ("pause_site", "pause_host", "isolate_site", "isolate_host"),
}
DURABILITY_STEPS = (
    *("partial received", "shard sent", "batch written", "batch synced", "batch received", "batch deleted"),
    *("blob written", "blob synced", "blob deleted", "commit sent", "commit applied", "view sent"),
)
# These seeds have large results and sites with enough workers for reduce-scatter rounds, and their faults aim at those.
ROUND_SEEDS = range(1_000_000, 2_000_000)
ROUND_STEPS = ("round started", "partial frozen", "shard sent", "shard summed", "round accepted", "round aborted")
ROUND_EPISODES = ("isolate_worker_from_peers", "isolate_all_workers_from_peers")
ROUND_LIMITS = {
    "livehist.submaster.rounds.MAX_DIRECT_BYTES": 30_000_000,
    "livehist.submaster.rounds.MAX_DIRECT_COUNT": 1,
    "livehist.submaster.rounds.MAX_URGENT_DIRECT_COUNT": 1,
    "livehist.submaster.rounds.GROUP_SIZE": 3,
    "livehist.master.epochs.MAX_SHORT_JOB_CHUNKS": 4,
}
FIVE_MASTER_SEEDS = range(11_000_000, 12_000_000)
STARVED_SEEDS = range(12_000_000, 13_000_000)  # In these, about a third of the workers are starved.
# In these seeds, every query writes a skim.
DERIVED_SEEDS = range(2_000_000, 3_000_000)
DERIVED_STEPS = ("derived file synced", "parts combined")
DERIVED_LIMITS = {
    "livehist.master.derived.machine.SWEEP_INTERVAL_SECONDS": 4.0,
    "livehist.master.derived.placement.MAX_ABSENCE_SECONDS": 2.0,
    "livehist.catalog.catalog.SUPERSEDED_RETENTION_SECONDS": 5.0,
    "livehist.catalog.derived.MAX_COMBINED_PART_COUNT": 6,
}
# A cluster of ten nodes reaches these limits only if they are lower than in production.
REDUCED_LIMITS = {
    "livehist.submaster.output_collector.FLUSH_BUDGET_BYTES": 10_000_000,
    "livehist.master.epochs.BATCH_BUDGET_BYTES": 30_000_000,
    "livehist.scheduling.grants.MAX_UNFINISHED_CHUNKS": 12,
    "livehist.master.queries.commit_draft.MAX_BLOB_COUNT": 3,
    "livehist.scheduling.constants.MAX_READERS_PER_STALLED_SLOT": 1,
    "livehist.master.queries.committer.SMALL_BLOB_BYTES": 100,
    "livehist.storage.blobs.quorum_writer.SMALL_BLOB_BYTES": 100,
    "livehist.storage.blobs.replica_reads.SMALL_BLOB_BYTES": 100,
    "livehist.tasks.MAX_INLINE_BYTES": 0,
}
# With these, the blob of every live view goes only to a majority at first.
MAJORITY_LIMITS = {
    "livehist.storage.blobs.replication.SMALL_BLOB_BYTES": 100,
    "livehist.storage.blobs.replication.MAX_UNCONTENDED_WRITES": 0,
}
# With these, a new leader resumes the views of all queries one after the other.
TAKEOVER_LIMITS = {
    "livehist.master.queries.takeover_queue.MIN_BULK_BYTES": 1,
    "livehist.master.queries.takeover_queue.MAX_CONCURRENT_TURNS": 1,
}


@dataclass
class QuerySpec:
    """`defects` maps a chunk index to "crash", "exception" or "schema". `actions` has (delay, control action)."""

    id: str
    user: str
    datasets: list[str]
    options: QueryOptions
    plan: ChunkPlan = field(repr=False)
    artifact: bytes
    submit_delay: float
    chunk_seconds: list[float] = field(repr=False)
    fixed_bytes: int
    bytes_per_chunk: int
    defects: dict[int, str]
    unstartable_workers: list[str]
    actions: list[tuple[float, str]]
    resumes_incomplete: bool
    memory_per_entry: dict[int, int] = field(default_factory=dict, repr=False)  # Bytes, by chunk index.

    @property
    def digest(self):
        return hashlib.sha256(self.artifact).hexdigest()


class Scenario:
    """Each seed enables only some kinds of fault, so that frequent ones do not always mask the others."""

    def __init__(self, seed):
        self.seed = seed
        self._random = random = Random(f"scenario {seed}")
        self.focus = random.choice([None] * 10 + list(EPISODES_BY_FOCUS))
        self.fault_seconds = 18 if self.focus else random.choice([2, 4, 6, 8, 10, 15])
        self.max_clock_drift = random.choice([0, 0.001, 0.05, 0.2])
        self.wan_latency = random.choice([0.001, 0.02, 0.02, 0.05])
        self.sites = [f"s{index}" for index in range(random.choice([2, 3] if self.focus else [1, 2, 2, 2, 3]))]
        self.hosts = self._build_hosts()
        self.root_names = list(dict.fromkeys(root for host in self.hosts for root in host.root_names))
        self.datasets = {name: self._build_files(name) for name in ["a", "b"][: random.randint(1, 2)]}
        replicas = [(file.name, root) for files in self.datasets.values() for file in files for root in file.replicas]
        loss_rate = random.choice([0, 0, 0, 0, 0.15])
        self.corrupt_replicas = [replica for replica in replicas if random.random() < loss_rate]
        query_count = random.choice([1, 1, 2, 2, 3, 4])
        self.queries = {f"{index:016x}": self._build_query(index, query_count) for index in range(query_count)}
        self.memory_limit_bytes = random.choice([1, 200_000_000, 10**10, 10**10])
        self.expires_queries = random.random() < 0.1
        self.limits = {name: value for name, value in REDUCED_LIMITS.items() if random.random() < 0.5}
        enabled_fraction = random.choice([0, 0.15, 0.3, 0.6])
        self.fault_rates = {
            name: rate * random.choice([0.1, 0.3, 1]) * (random.random() < enabled_fraction)
            for name, rate in MAX_FAULT_RATES.items()
        }
        kinds = EPISODES_BY_FOCUS.get(self.focus) or random.sample(EPISODES, random.randint(1, 8))
        episode_count = round(self.fault_seconds * random.choice([0, 0.2, 0.4, 0.7, 1.2]))
        self.episodes = [(random.uniform(0, self.fault_seconds), random.choice(kinds)) for _ in range(episode_count)]
        if self.focus:
            self.episodes = [(random.uniform(1, 3), kinds[0]), *self.episodes[:3]]
        self.step_rates = {
            step: random.choice([0.1, 0.4]) for step in random.sample(DURABILITY_STEPS, random.choice([0, 1, 1, 3]))
        }
        if self.focus == "failover":
            self.step_rates["blob written"] = 0.15
        if seed in ROUND_SEEDS or "livehist.submaster.output_collector.FLUSH_BUDGET_BYTES" in self.limits:
            self.limits |= ROUND_LIMITS
        if seed in ROUND_SEEDS:
            self.step_rates |= {step: random.choice([0.1, 0.4]) for step in random.sample(ROUND_STEPS, 2)}
            self.episodes.append((random.uniform(0, self.fault_seconds), random.choice(ROUND_EPISODES)))
        if seed in DERIVED_SEEDS:
            self.limits |= DERIVED_LIMITS
            self.step_rates[random.choice(DERIVED_STEPS)] = random.choice([0, 0.03, 0.2])
        if seed % MEMORY_SEED_PERIOD == 1:
            self._assign_memory()
        if random.random() < 0.5:
            self.limits |= MAJORITY_LIMITS
        if seed % INLINE_SEED_PERIOD:
            self.limits["livehist.master.queries.stored_query.MAX_INLINE_TOTAL_BYTES"] = 0
        if seed % INLINE_SEED_PERIOD == 1:
            self.limits |= TAKEOVER_LIMITS
        if seed % INLINE_SEED_PERIOD == 2:  # Concurrent blobs share a call.
            self.limits["livehist.storage.blobs.replica.MAX_SMALL_CALLS"] = 1
        self.fault_rates["merge process crash"] = random.choice([0.03, 0.2]) * (random.random() < enabled_fraction)
        for host in self.hosts if seed in STARVED_SEEDS else ():
            host.cpu_slowdown = random.choice([1.0, 1.0, 20.0]) if host.role == "worker" else 1.0

    def _assign_memory(self):
        for query in self.queries.values():
            sizes = self._random.choice([[0] * 8 + [1000, 2500], [0, 100, 350, 600], [0, 350, 350, 1000]])
            for chunk in query.plan.chunks:
                byte_count = (self._random.choice(sizes) << 20) // (chunk.stop - chunk.start)
                query.memory_per_entry[chunk.index] = min(byte_count, min(EXECUTOR_LIMITS))

    def _build_hosts(self):
        random = self._random
        master_count = 3 if self.focus == "failover" else random.choice([1, 3])
        master_count = 5 if self.seed in FIVE_MASTER_SEEDS else master_count
        hosts = [Host(f"m{index}", "master", f"s{index}", self._build_clock()) for index in range(master_count)]
        worker_counts = [random.choice([0, 1, 1, 2, 2, 3]) for _ in self.sites]
        worker_counts[random.randrange(len(self.sites))] = random.choice([1, 2, 3, 4, 5]) + 2 * (
            self.seed in ROUND_SEEDS
        )
        for site, worker_count in zip(self.sites, worker_counts, strict=True):
            layout = random.choice(["shared", "local", "both"]) if worker_count else "shared"
            shared_roots = [] if layout == "local" else [f"{site}-root"]
            hosts.append(Host(site, "submaster", site, self._build_clock(), shared_roots))
            for name in (f"{site}w{index}" for index in range(worker_count)):
                roots = shared_roots if layout == "shared" else [f"{name}-root", *shared_roots]
                hosts.append(Host(name, "worker", site, self._build_clock(), roots, random.choice([1, 1, 2, 3])))
        return [*hosts, Host("client", "client", "outside", Clock())]

    def _build_clock(self):
        random = self._random
        rate = 1 + self.max_clock_drift * random.choice([-1, 1, random.uniform(-1, 1)])
        return Clock(random.choice([0, random.uniform(0, 1e6)]), rate, 1.8e9 + random.uniform(-3600, 3600))

    def _build_files(self, dataset):
        random = self._random
        replica_counts = [4] if self.focus == "long outage" else random.choice([[1], [1, 2], [2], [1, 2, 3]])
        roots = random.sample(self.root_names, random.choice([len(self.root_names)] * 2 + [1]))
        files = []
        for index in range(random.choice([1, 3, 5, 8, 12])):
            name = f"{dataset}/{index:02}.root"
            entry_count = 0 if random.random() < 0.05 else random.randint(1, 500)
            boundaries = (*range(0, entry_count, random.choice([30, 100, 250])), entry_count)
            extra_roots = random.choices(self.root_names, k=random.choice(replica_counts) - 1)
            replicas = tuple(dict.fromkeys([random.choice(roots), *extra_roots]))
            if random.random() < 0.04:
                replicas = (f"root://storage.invalid//{name}",)
            files.append(FileRecord(name, "Events", 1000, entry_count, name.encode(), boundaries, replicas))
        return files

    def _build_options(self):
        random = self._random
        return QueryOptions(
            plan_version=PLAN_VERSION,
            chunk_size=25 if self.focus == "long outage" else random.choice([15, 60, 100, 100, 200, 1000]),
            max_events=random.choice([None] * 9 + [700]),
            fraction=random.choice([None] * 9 + [0.5]),
            unavailable_timeout=random.choice([0, 2, 2, 5, 5, 10]),
            chunk_timeout=random.choice([6, 600]),
            view_interval=random.choice([0.1, 0.5, 1, 1, 2]),
            speculation=random.random() < 0.85,
            merge_tree=random.random() < 0.85,
            flush_interval=random.choice([None] * 5 + [0.5]),
        )

    def _build_query(self, index, query_count):
        random = self._random
        datasets = random.sample(list(self.datasets), random.randint(1, len(self.datasets)))
        options = self._build_options()
        files = {name: self.datasets[name] for name in datasets}
        plan = ChunkPlan(files, options.chunk_size, options.max_events, options.fraction)
        slot_seconds = sum(host.slot_count for host in self.hosts) * self.fault_seconds / query_count
        load = 0.3 if self.focus else random.choice([0.02, 0.3, 0.6, 0.6])
        mean_seconds = min(1.5, load * slot_seconds / max(1, len(plan.chunks)))
        factors = random.choice([[1], [0.5, 1, 1.5], [0.3] * 9 + [7]])
        fixed_bytes, bytes_per_chunk = random.choice([(0, 0), (0, 0), (20e6, 0), (60e6, 0), (0, 500e3)])
        if self.seed in ROUND_SEEDS:
            fixed_bytes = fixed_bytes or 15e6
        defect = random.choice([None] * 20 + ["crash", "exception", "schema"]) if len(plan.chunks) > 1 else None
        actions = random.choice([[]] * 9 + [["stop"], ["cancel"], ["stop", "resume"], ["stop", "resume"] * 2])
        unstartable_rate = random.choice([0] * 40 + [0.4, 0.8, 1])
        workers = [host.name for host in self.hosts if host.role == "worker"]
        return QuerySpec(
            id=f"{index:016x}",
            user=f"user{random.randrange(3)}",
            datasets=datasets,
            options=options,
            plan=plan,
            artifact=f"analysis {random.randrange(2)}".encode(),
            submit_delay=random.uniform(0, self.fault_seconds / 2) * (index > 0) * random.randrange(2),
            chunk_seconds=[min(3.0, mean_seconds * random.choice(factors)) for _ in plan.chunks],
            fixed_bytes=int(fixed_bytes),
            bytes_per_chunk=int(bytes_per_chunk),
            defects={random.randrange(len(plan.chunks)): defect} if defect else {},
            unstartable_workers=[name for name in workers if random.random() < unstartable_rate],
            actions=[(random.random() ** 2 * self.fault_seconds / 2, action) for action in actions]
            + [(0.0, "resume")] * ("cancel" in actions),  # It must be refused.
            resumes_incomplete=random.random() < 0.5,
        )
