# Environments

**Problem.** An analysis could import only what the administrator had installed, and a client that differed from the cluster in
any of ten libraries was refused. Installing Dask beside the client was enough, since it changed cloudpickle's patch version.

## What the lock contains

| Option | Verdict |
| --- | --- |
| Everything, livehist's dependencies included | Not built. Each environment would download numba, llvmlite and matplotlib again, and a site's directory of approved wheels would need all of them. |
| Whatever the master lacks | Not built. A worker need not have the master's optional packages. |
| Whatever is outside livehist's installed dependencies, or needs another version of one | Chosen. xgboost-cpu locks 2 wheels; coffea 2026.5 with awkward 2.14 locks 22, in 2.3 kB. |

A lock is small enough to be a field of `Code`, so it is stored, resumed and sent with no mechanism of its own.

`uv pip compile` does not know installed packages, and `uv pip install --dry-run` prints no hashes. So resolution takes both: a dry
run against a directory with only the installed packages' metadata, then `compile --no-deps` of its changes. Through a mirror of
PyPI this takes 1.0 to 2.3 s, ten times the target for a repeated query, so the leader caches locks for 10 minutes.

Building a source distribution would run a stranger's code in the process that holds the index's credentials, and would give each
node different bytes. Only wheels are accepted. For the same reason uv installs with `--prefix`: installing into the virtual
environment would compile bytecode with its interpreter, which executes the new `.pth` files.

## Starting an executor

A template takes 3 s to start, so each environment keeps one. The node's own template is unconfined and its executors confine
themselves. That is unsafe here, since any wheel can run code at interpreter start or replace `awkward`. An environment's template is
therefore confined before `exec`, belongs to one user, and has the process IDs that it reports verified. Landlock forbids mounts
afterwards, so its executors add only a second Landlock layer, and share the template's `/dev/shm`.

At first, a test with one small environment took 7.5 s: numba ignores a cache in a read-only directory, so the template compiled livehist's kernels
again. It now reads the installed cache, and such a query takes 3.4 s.

| Submission to result; real packages through a mirror, two chunks | First query | Next two |
| --- | --- | --- |
| A coffea processor, no requirements | 0.6 s | 0.17, 0.22 s |
| The same with coffea 2026.5 and awkward 2.14 | 14.7 s | 0.18, 0.21 s |
| xgboost-cpu 3.0.2 | 6.1 s | 0.25, 0.22 s |
| Other versions of numba, numpy and hist, which compiles the kernels | 21.7 s | 0.10, 0.09 s |

In `benchmarks/environments.py` an environment adds 22 ms (71 against 49 ms, medians of 30 alternating queries). It has no spare
executors, which would cost 50 MB each for at most that gain.

## Waiting for a build

A build inside a run would hold a slot, enter the estimates and make the chunk overdue. Instead the chunks stay in the worker's
queue, where they can be recalled. If the worker reported its wait from the first second, a small query would move from one idle
worker to the next and start a build on each. It reports the wait after 15 s. With one of two workers, or one of two sites,
stalled in a download, a 2 s query took 16.3 and 16.7 s, with no duplicate chunk. So did the next query, at first: the 15 s now
count from the start of the build, not of the job.
