# Faults found by review

A model that had written none of the code read it against the sources of numba, XRootD and uproot, and reread the
caveats in the docs. Each fix has a test.

| Fault under default settings | Cause | Fix |
| --- | --- | --- |
| `jet is best` was always false in a compiled loop | numba folds `is` to false if only one side may be `None` | Lowerings for optional records |
| `abs(event.nJet - event.nMuon)` was 2**64 - 1 | numba subtracts unsigned integers as uint64 | Unsigned branches of up to 32 bits load as int64 |
| `numba.njit(function)` used an earlier chunk's constants | The cache key had only the name of an importable function or module | The key includes the values of the globals |
| `config.CUTS["pt"] = 30` did not reach the workers | Only immutable literals were compared with the file | Containers, class attributes, constant arithmetic and setters count too |
| Random numbers depended on the schedule | A generator in a module imported by a chunk was seeded only from the executor's second chunk on | That first chunk runs again |
| Every chunk drew the same numbers | Generators were found by the snapshot, which an unpicklable global disables | The garbage collector lists them |
| A glob at an XRootD redirector left files out | A directory listing reaches at most one data server | Locate all servers, and list each |
| A corrupt RNTuple page could give wrong values | Neither uproot nor our reader verified page checksums | The indexed path does |
| `flags & ~4` was 0 in `livehist draw` | `!` was translated to `~`, so both were logical | `~` is bitwise for integers |
| An analysis could replace machine code that its daemon loads | With a read-only installation, kernels are cached under `~/.cache` | The home directory is read-only |
| Any user could read a node's key on a kernel without isolation | The worker only logged a warning | It runs only the administrator's analyses, unless `allow_unconfined_executors` is set |
| An etcd member could vote with a restored log | The marker files were outside etcd's data directory | They are inside it |

## Caveats that were faults

Release 0.1.0 documented these instead of fixing them. module-changes.md, etcd-admission.md and blob-replication.md have
three more.

| Fault | Options | Choice |
| --- | --- | --- |
| A glob omitted a data server that was disconnected from its redirector | Remembering the servers seen earlier misses one that is down at the first glob. | The administrator declares their number, and a glob without it is refused. |
| uproot verifies neither RNTuple pages nor page lists | Reading each page a second time doubles remote requests. | The file object extends a page's read by its checksum. |
| Our own exceptions were reported as corrupt files, which `skipbadfiles` left out | The class alone decides nothing: on about 3,900 randomly damaged files, the libraries raised ten classes, `AttributeError` among them, while our frames raised only `ValueError` and `ReadError`. | Other classes from our frames, and import errors, fail the whole scan. A defect of ours that raises `ValueError`, or fails inside a library, still looks like corruption. |
| Sub-masters fetched users' URLs, and so did unconfined nodes | An address filter would not cover XRootD redirects, and on a worker an analysis can open any socket anyway. | Only confined workers fetch them. The systemd units block metadata addresses; `systemd-analyze verify` accepts the units, but they have not been run. |
| A removed node kept its certificate for five years | | `ca.pem` carries a revocation list. |

## What did not work

- XRootD's own `Locate` flag for listings reports partial success both for a server that is down and for one that
  merely lacks the directory, so we list the servers ourselves.
- The first version of the settings would have shipped a registry that another module fills when imported, and the
  worker's import would have appended to it again. A name that any shipped file modifies is now excluded. Shipping every
  plain global was rejected: it would send the client's paths, and secrets read from its environment.

## No fault found

- Bulk payloads: each has a new 256-bit key, sent inside TLS with the segment sizes. The nonce is the segment's index, so
  a reordered, repeated or truncated segment fails. Each stripe has its own key, and its offset is inside TLS.
- The fence, paged reads at one revision, and the gateway's omission of false and empty fields in etcd's responses.

## The systemd units

The manual's steps ran unchanged in an emulated Debian 12 machine (systemd 252, Linux 6.1, the distribution's Python, a
read-only installation, no network device), with one master, one sub-master and one worker. A query completed after the
installation, after SIGKILL of all three daemons, and after a reboot, which kept the earlier results. The analysis ran as
the service account and could read no file under `/etc/livehist`. `systemctl stop` took 1 s and left no process. Three
masters and `IPAddressDeny` were not exercised.
