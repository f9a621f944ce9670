# Skims of departing workers, and who may read a root

## Skims

**Problem.** After SIGTERM to 7 of 9 workers, 1.35 of 2 million events of a skim had no copy, and the catalog listed all 2 million.

| Option | Verdict |
| --- | --- |
| One copy always on a sub-master | Rejected for static workers: every byte of a site's skims would pass through one node, and stay on its disk. It is the rule for pool workers, which hold none. |
| A full drain at SIGTERM | Each plain restart would wait for the whole timeout on a node with much data. |
| **Drain, but exit once no file has its last copy on stopping nodes** | A single restart waits for one audit. In the case above, the workers exit after 1.0 s instead of 0.3 s, and all events remain (124 MB; one run each). |

SIGKILL of both holders still loses a file, so a listing now counts the files without a reachable copy. It loads a manifest only if the last audit or the table of nodes shows damage.

## Readers of a root

**Problem.** With a service token on the nodes, one user read what `xrdcp` denied that user.

- **The leader enforces the rule,** at scans, submissions, resumptions and debugging reads. On workers it would have had to cover relayed reads and both caches, and would have
  surfaced as missing data after a timeout. The leader stores the last declaration, or a query could be admitted while the root's nodes are away.
- **A first design inferred the rule from the presence of a credential on each node.** The policy then changed whenever a worker came or went. Detection now only refuses a node's start.
- **Refusing every URL root without `readers` at `cluster init`** was simpler, but breaks documented topologies for public storage.
- `LocalCluster` defaults to all users, since its owner creates them in the process that holds the credential. `cluster up` does not.
- A new way to read files can bypass the rule: the debugger's `ReadChunkFile` did, for a user who had lost access, until `DatasetChecks` covered it.
