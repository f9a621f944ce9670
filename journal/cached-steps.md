# Cached steps

## Problem

Most edits change a cut or a binning after a costly step, such as a neural network. The code's hash then changes, so no
total can be reused. A friend stores the step's result, but the analyst must notice when it is out of date.

## Decisions

- **The key is the function with what it refers to,** not the bundle, which changes with every edit of its file. joblib's
  `Memory` hashes only a function's source, so it misses a changed helper or global.
- **Lazy arguments are traced.** Hashing all of `events` would read every branch. An entry lists the fields that the step
  read, in order, with their digests, and is valid if the same reads give the same digests.
- **A miss returns the unpickled result too,** so the rest of the analysis cannot tell a hit from a miss.
- **A step has its own random streams.** Otherwise a hit would shift the numbers that the later code draws.
- **Entries stay on the worker, and end with its process.** They need no stored format, replication or library versions in the key.
- **The planner knows the price of a miss.** See below.

## What failed

An independent check of about 50 kinds of edit found stale hits for a Python file that a step loads with `runpy` or
`importlib`: the key left out all `.py` files, and recognized loaders only by their names. It now has every file that is
not an imported module, and recognizes loaders by their identity.

## Placement

Three one-slot workers shared one directory of 48 files, on a loaded machine. These are the hits of 48 in three reruns
after an edited cut, from `benchmarks/iteration.py`.

| Placement | Step of 0.04 s per chunk | Step of 0.7 s |
| --- | --- | --- |
| None | 35, 43, 48 | 45, 37, 42 |
| A chunk is first planned at its previous worker | 47, 48, 48 | 39, 41, 46 |
| The balancer also prices a move as a miss | 48, 48, 48 | 48, 48, 48, with a step of 0.35 s |

The hint alone did not help the slow step. The balancer took a moved chunk for as cheap as the hits that it had measured,
and each move cost eight of those. The price is the user's latest measured rate of misses, and applies only until a job's first chunks have no hits.

## Cost

A hit takes about 5 ms for 2 MB of arguments. With a step of 40 ms per chunk, that and the query's fixed
time limit the gain to a factor of 2.1 to 3.2; see [benchmarks](../docs/benchmarks.md#reruns).

The profile of a hit has 2 ms for the entry's way through the daemon, 1 ms for the random streams, and under 1 ms each for the key and for
unpickling. Letting the executor read the entry itself, and keying without the streams, could save 3 ms. Neither was built: the cached
rerun took 19 ms of slot time per chunk against 49 ms, so a hit without any cost would give only a factor of 3.3.
