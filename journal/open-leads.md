# Open leads

Independent models that tested the system and its fixes left these. Each was seen at most once or found by reading, has no
script, and may have been fixed since. "Regression" means that it worked at 188a457.

| Part | Lead |
| --- | --- |
| Queries | Regression: 20 client processes that start at once took 61 to 148 s on one overloaded worker, against 3 to 10 s, since each needs [its own template](client-hash-secret.md). Not measured at scale. |
| | A friend of 20,000 files had no view for 9 s before any fault. |
| | A client that a follower serves had views 15 s apart when its route was dropped silently, or that follower paused. |
| | `fetch_code` has no timeout on a hung state disk. Not tried on real processes: clocks that run at different rates. |
| Drains | One fails at once on a full disk while the only node with room restarts. Polls over 2 s apart reset its deadline of 60 s. |
| Masters | Not tried: etcd 3.6 and 3.7, of which no build was available, and NOSPACE at 8 GiB (1 GiB recovers in 1.7 s). |
| | Growing a sole master of an external etcd to three during the upgrade may deadlock. |
| Isolation | Executors are traceable. Before Linux 6.12, one could signal another, and a piped crash handler might store a readable dump. |
| Inputs | Not tried: autofs, which the test kernel lacks, and Amazon's own S3. |
| Analyses | A `None` in a `ContextVar` or `threading.local` loses to a default at the call site. |
| | A pool of random numbers that is drawn beforehand, with a position counter, repeats in every chunk. |
| | A cached `get_options()` ships its whole namespace, with any password. |
| | A `ProcessPoolExecutor` that `functools.cache` keeps leaks its processes with each chunk. |
| | `joblib.Parallel` with a module's functions, and `Pool.map` with a script's, fail. |
| | Regression: if the code names file times, the entries of `os.scandir` are no `os.DirEntry`. |
| | Regression: 60,000 small sets take 2 to 4 s to submit, against 0.1 to 0.4 s. Not tried: Yama. |
