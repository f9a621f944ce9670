# What a first use from an installed package found

The package was installed from a wheel (Python 3.11, an unprivileged account) and from a git URL (Python 3.13.0), and
tried with about 70 natural but untested analyses and calls. The existing tests had caught none of the following.

| Finding | Change |
| --- | --- |
| `view.outputs["met"]` in an `iter_views` loop raised `KeyError`: the first view had no events. Every test had worked around it. | The loop starts at the first view with events. |
| A global `default_rng(1)` gave every chunk the same numbers, because state is reset per chunk. Nothing reported it. | Restored generators are reseeded from their state and the chunk. |
| `vector.register_awkward()` in a script had no effect on workers. | `ak.behavior` is shipped. Always registering vector's would have missed coffea's and the user's. |
| On Python 3.13.0 the state snapshot always failed, so modules were imported for each chunk. | `persistent_load` is a method. |
| A path relative to the working directory matched nothing. | It applies if no logical name matches. Preferring it would silently narrow a glob to one site when run inside a storage root. |
| With a read-only installation and no home directory, numba's `cache=True` stopped every worker. | Kernels compile without a disk cache there. |
| A coffea fileset of 100 small data sets took 11.4 s over a 40 ms link. | Registering 16 at a time: 1.9 s (one run each). |
| `get_query(None)` returned the newest query, which `cancel()` would then end. | It is refused. |

## URLs outside the storage roots

A user chose the bytes that uproot parsed in a process that could read the node's keys.

| Option | Verdict |
| --- | --- |
| Only the administrator, or a list of allowed hosts | Not built: filesets of URLs would fail by default. |
| Refuse private addresses | Not built: site storage has them, and an analysis can reach them anyway. |
| Scan in a new process per request, confined like an executor | Chosen. It costs one interpreter start per 16 files. |

## Accumulators with their own addition

Merging them on nodes needs user code, and pickling them would let a cluster run code on its clients. Their attributes
therefore travel per chunk as data, and the client adds them. The cost grows with the chunk count, as it does in coffea.
