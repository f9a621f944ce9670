"""The scheduler's tuning constants. journal/scheduling-model.md has the measurements.

Bounds on its own memory and CPU time are in the modules that they bound.
"""

# Estimates. The weight of a chunk is its event count plus CHUNK_OVERHEAD_EVENTS.
CHUNK_OVERHEAD_EVENTS = 5_000
DEFAULT_SECONDS_PER_WEIGHT = 2.5e-7  # A scan of a few columns. An underestimate is corrected after one run.
TRANSFER_SECONDS_PER_BYTE = 2e-8  # The CPU time at each end of a transfer, until reads prove to be faster.
LINK_SECONDS_PER_BYTE = 8e-9  # Between two sites.
TRANSFER_SECONDS_PER_CHUNK = 0.003
SAMPLE_COUNT = 32
WORST_COST_FACTOR = 32  # The multiple of its estimate that a chunk may take.
SLOWDOWN_FACTOR = 3.0  # A run, read or delivery is slow if it takes this multiple of its estimate,
GRACE_SECONDS = 0.5  # plus this.
STALL_TIMEOUT_SECONDS = 3.0  # Replaces GRACE_SECONDS where nothing has been measured.
STARVED_SLOWDOWN = 6.0  # Of a worker's daemon, by other programs. It must also be slow among the site's workers.
SLOW_ROOT_RETRY_SECONDS = 60.0
RESERVATION_SECONDS = 5.0  # A removed worker's finished chunks are not redone sooner, while there are others.
ENVIRONMENT_GRACE_SECONDS = 15.0  # Chunks that have waited longer for a worker's environment may move elsewhere.
READER_COUNT = 3  # The workers of a site that try a failing read before its sub-master, and in the final retry.

# Order. A job's length is in seconds of all slots of the cluster.
MIN_LENGTH_SECONDS = 0.01
USED_TIME_FRACTION = 0.1  # Of a job's slot time so far, which counts towards its length.
LONG_JOB_SECONDS = 2.0  # Below this length, priority grows with the cube of the inverse length.
LONG_JOB_PRIORITY = 8.0  # At that length.
FREE_LEAD_SECONDS = 4.0  # A user's lead up to this length costs no priority,
HALVING_LEAD_SECONDS = 2.0  # and this much more halves it.
MAX_LEAD_SECONDS = 20.0
RESERVED_FRACTION = 0.25  # Of the slots, at most, for jobs that would otherwise have none.
PREEMPTION_RATIO = 4.0  # Of priorities.
SHORT_JOB_PRIORITY = PREEMPTION_RATIO * LONG_JOB_PRIORITY

# Sizes, in seconds per slot.
RUN_SECONDS = 0.25
RUN_INTERVAL_SECONDS = 0.003  # Between the runs of all slots of a worker. Each costs its daemon up to half of this.
MAX_RUN_SECONDS = 2.0
MAX_LARGE_RUN_SECONDS = 4.0  # Of a run that is lengthened for its partial, which costs up to a second at 200 MB.
PACKET_SECONDS = 2.0
RUN_TO_TRANSFER_RATIO = 2.5  # A run lasts at least this multiple of the time to transfer its partial.

# Placement.
BALANCE_TOLERANCE = 0.2  # A move must lower a finish time by this fraction.
WORKER_MOVE_SECONDS = 0.05  # A recall, a packet and a first read within a site. Also the default start-up time.
SITE_MOVE_SECONDS = 0.25  # The same between sites. Also the default wait of a cross-site chunk.
MAX_CACHED_FRACTION = 0.25  # Of the column caches. A job that reads more would evict its own columns.
PARTNER_COUNT = 3  # Per storage root and site. A root with more than one worker's part of a job has more.
MIN_COMPUTE_TO_TRANSFER_RATIO = 1.5  # Below it, serving a chunk saves its node too little time.
MAX_READERS_PER_STALLED_SLOT = 6  # Limits non-local reads from a slow node, whose disk may be the cause.
CPU_BOUND_READER_FACTOR = 4  # Raises that limit if the readers spend most of their time computing.
SATURATED_JOB_COUNT = 12  # A child with more jobs will not become idle, so balancing gains nothing.
PLANS_PER_FINISH_TIME = 8
MAX_PLAN_INTERVAL_SECONDS = 0.4  # It grows with the cost of a plan at a large site.

# The choice among replicas at different sites.
BALANCINGS_PER_FINISH_TIME = 16
REPLICA_TOLERANCE = 0.03  # A granted chunk moves only if that lowers its worker's finish time by this fraction.
MIN_TRANSFER_RATIO = 0.05  # Of a chunk's processing time. A local replica is preferred even if transfers are free.
SPEED_HISTORY_RUNS = 12  # Per slot.
SPEED_PRIOR_CHUNKS = 1.5  # An estimate begins with this many chunks per slot at the prior rate.
