# Workers from batch systems

**Problem.** Under a real Slurm, a job on an unknown host could not join, a firewalled worker ran nothing and said nothing, a one-core job
offered three slots, and every departed job stayed "lost" in the metadata.

## Who signs

| Option | Verdict |
| --- | --- |
| An intermediate under the cluster's authority | Impossible for existing clusters: that authority has a path length of 0, and its key is on no node. |
| A signed ticket inside `Hello`, without X.509 | A peer that receives it can replay it, and Python's `ssl` exports no TLS 1.3 channel binding to prevent that. |
| **A second authority that the leader creates** | No node's files change. Nodes learn it at run time, and masters never trust it, so all their calls are closed to pool workers by default. |

A name that ends in the digest of the worker's key makes renewal stateless. The leader writes nothing per worker, so there is nothing to expire.
A revocation list of certificates was not needed: every frame is checked against the list of valid pools.
One trap: a node whose `ca.pem` has a revocation list demands one from the pool authority too, so that publishes an empty list.

1,000 joins took 29 to 32 s while one process simulated all workers, and 16 to 23 s with two. After 10,000, the store had its 9 records, and the sub-master had stayed at 170 MiB.

## Outbound connections

Multiplexing calls over the report connection would have put directives behind bulk bytes, and needed a second framing. Instead the worker opens one more
connection on request, and both sides use their ordinary code on it. Relaying between workers through the sub-master was rejected without a trial: a merging round would pass
twice the bytes through it that direct delivery does.

## Results of 20 MB when no worker is reachable

The sub-master must receive every worker's partial, once per epoch. The epoch rule compared only the workers' time, so the epochs' rate did not fall as a site grew.
The sub-master's time now counts once per slot. `python -m benchmarks.pool_load churn DIRECTORY --workers 100 --processes 12 --chunks-per-worker 24 --large-results --outbound-only`,
on 16 cores of a machine that ran a second such benchmark on its other 16; three alternating runs:

| | Time / ideal | Sub-master CPU s | Its memory, GB | Longest gap between views, s |
| --- | --- | --- | --- | --- |
| ebf4e592 | over 60 s with the start; 1.30; over 60 s | 66 | 3.9 | 12.9 |
| def6260f | 1.38, 1.32, 1.27 | 24, 23, 22 | 1.1, 1.2, 1.5 | 7.8, 8.3, 8.0 |

Other changes lie between these commits. At 30 workers, the rule by itself changed nothing (1.10 and 1.11; 13 and 12 CPU s). The ideal is 31 s, so the
final flush of 2 GB is most of the excess, and it cannot be avoided without connections among workers. The targets of 1.15 and 5 s are missed here.

## Churn with merging rounds

With 80 reachable workers on 3 cores, drains ran into their timeout of 25 s, and the query took 1.81 times the ideal. A leaving worker was frozen into one round after
another, and aborted those in which it was a reducer by its exit. It now joins no round, and finishes its requests: no timeout, and 1.57 (one run each).
The rest is not churn. The simulated workers share their cores and threads, so their splits outlast the rounds' timeouts: 60 workers without any churn took 1.56, and
100 on 16 cores did not finish in 60 s. With 40 workers, it was 1.26 without churn and 1.18 with it. This case needs a core per worker to be measured.

## From the start of a job to its first chunk

`python -m benchmarks.worker_start`, one slot, three alternating runs on an idle machine:

| | One core, s | Three cores, s | MiB |
| --- | --- | --- | --- |
| dbda4569 | 4.9, 4.1, 3.3 | 4.1, 3.6, 3.7 | 344 to 389 |
| 45c595a2 | 3.7, 3.7, 3.3 | 2.8, 2.9, 2.9 | 335 to 371 |

The template now starts before the daemon's imports, which overlaps 0.9 s where there is a second core. The scanner starts on demand (0.6 CPU s, 48 MiB), and the collector is off during
imports. These were timed only together. **The targets of 1.5 s and 300 MiB are missed.** What remains, in CPU seconds:

| Part | Seconds |
| --- | --- |
| Template: numpy, numba and awkward | 0.56 |
| Template: loading the first cached numba kernel, which imports all of numba's registries, `scipy.linalg` and vector's extension | 0.67 |
| Template: livehist, uproot and hist | 0.45 |
| Template: the sample run, a full collection and huge pages | 0.6 |
| Daemon; reader's fork server | 0.9; 0.3 |

Reaching 1.5 s on several cores needs both the second row, by loading those kernels as object code as the output kernels are, and the fourth, by deferring it
until the template is idle. On one core, the daemon would also have to share the template's imports.

Two faults cost far more than all of this, 8 s or more per job. numba's cache in a read-only installation was ignored unless the home directory was writable, and the output kernels
were cached for one CPU model. `livehist precompile` now also stores portable ones. As `nobody` without a home, under Slurm, a worker attached 2.9 s after `sbatch`.

## Scaling

Parsl's providers submit and cancel; dask-jobqueue would have required `distributed`. The policy is one division: queued slot time over `--target-seconds`. It ignores
where the data is, so idle workers at another site count fully. Slurm signals every process of a job, so templates, executors and readers must survive SIGTERM.

## HTCondor and Kubernetes

| System | Finding | Consequence |
| --- | --- | --- |
| HTCondor 23.9, from Debian 13 | Parsl cancels with `condor_rm -forcex`, and the log of such a job ended in the middle of its drain. Without `stream_error`, a removed job left no log. Ended jobs stayed in the queue. | livehist removes jobs itself. |
| Parsl's Kubernetes provider, by its source | Pods restart for ever, get 500 MiB, and cannot mount a secret. A deleted pod stays "running". | livehist calls the API directly. |
| A real API server, 1.34 | It returns no body for an empty log, which the mock never did. | A crash of the scaler was fixed. |

To adopt the jobs of a killed scaler, a file of job IDs would have been simplest. But a batch system that loses its state reuses IDs, and the scaler would cancel
other jobs of the account. Jobs are found by a name that hashes the pool's secret and the directory.

## Pools in the simulator

The first 60 scenarios found that a pool worker accepted one copy of a skim when its request to the leader was lost. Always requiring a second site then stalled a cluster
whose other site was destroyed, in 1 of 450 scenarios. One copy now suffices once the leader has named no other site for 6 s. In 1 of 200 more, a worker that had moved to
another site took that site's store for its remote one, and recorded one copy twice.

## Churn with 20 MB, after flushes were streamed and sealed early

100 workers in 25 processes on 32 cores at d3e33910, three alternating runs, on a contended host:

| Workers | Time / ideal | Longest gap, s | Sub-master CPU s | Wait for the host's cores, s |
| --- | --- | --- | --- | --- |
| Outbound | 1.39, 1.37, 1.25 | 11.2, 10.3, 8.4 | 31, 31, 23 | 97, 50, 5 |
| Reachable | over 70 s with the start, 1.50, 1.61 | unknown, 12.9, 11.4 | unknown, 34, 59 | 570, 205, 242 |

Both miss 1.15 and 5 s. The reachable case still has four workers per process, and its sub-master did no less work, so rounds were probably failing; that was not checked.
With 24 outbound workers on two cores, the time was 1.12, and the longest gap was 6.5 s, from 9.3 to 15.9 s: around the first replacements, not in the final flush.

## Churn with 20 MB on a quiet machine

32 idle cores, three alternating runs. Reachable workers had a process each, which the earlier runs lacked.

| Workers | Time / ideal | Longest gap, s | All chunks processed; last batch, s | Sub-master CPU s |
| --- | --- | --- | --- | --- |
| Reachable | 1.16, 1.13, 1.13 | 3.9, 3.6, 3.6 | 33.4 to 34.1; 34.9 to 35.8 | 16, 13, 12 |
| Outbound | 1.31, 1.24, 1.22 | 7.6, 6.0, 6.4 | 32.9 to 33.3; 37.8 to 40.6 | 33, 23, 21 |

Churn itself costs 2 s in both. Without connections among workers, the final flush brings 2.25 GB into one sub-master at 310 to 460 MB/s, and the only gap over 5 s lies in it.
Two designs have not removed that: fewer epochs, and early, streamed deliveries. Not tried: ending the workers in turn, so that some deliver while others compute, which could at best
halve it. The cost is fixed, so by extrapolation a query of over about a minute meets 1.15.

## Memory by process and library

The earlier 278 to 354 MiB were read just after the result, while processes forked, which counts shared pages twice or a spare not at all. The benchmark now waits until the worker is idle.

| Proportional set size, MiB | Daemon | Template | Spare executor | Readers | Own memory | Libraries' pages, alone on a host |
| --- | --- | --- | --- | --- | --- | --- |
| Before, one run | 68 | 83 | 113 | 36 | 300 | Not measured |
| Spares of pool workers fault in no heap, six runs | 68 | 82 | 81 | 36 | 267 | 120 |

The template's imports allocate 135 MiB, which it shares with the spare: numba and llvmlite about 30, vector's numba extension 18, numpy 10, awkward 11, loaded kernels 10, uproot 5, pyarrow 4,
scipy 4. Of the libraries' pages, LLVM's are 54 MiB. The daemon maps it too, for the output kernels.

**387 MiB miss the target, after this design and the [deferred warm-up](deferred-warm-up.md).** Starting the readers on demand would save 36 MiB only without remote storage or a column cache, and
deferring vector's extension 18, at 0.2 s for each executor of a compiled analysis. Together they would still miss it, so neither was built. What remains is numba and LLVM.

## An independent model followed the guide

A model that wrote none of livehist followed `docs/operator/pools.md` at 7f09f1ee, as root with a fresh venv and a one-node Slurm: the query completed, and the pool scaled back to zero.
The only step that failed was the restart, which the guide abbreviated to `cluster up`: without `--config-directory`, that exits with "data has no site directories" and suggests `livehist generate`.
The guide also omitted the Python version, how to generate events, when the pool returns to zero and how analysts connect, and its warning about "that file" could mean `ca.pem`; all six are corrected.
