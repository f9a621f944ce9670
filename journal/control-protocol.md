# One control protocol for both levels

**Problem.** The master and a sub-master both lease chunks, detect silent children, decide races and limit deliveries.
Two protocols would mean two sets of bugs.

| Option | Outcome |
| --- | --- |
| Separate pull, claim, heartbeat, revoke and acknowledge messages | Not built. Each needs its own retry and ordering rules. |
| One report with everything held, and one directive | Chosen. Sequence numbers turn duplication and reordering into loss. A revocation also serves as the acknowledgement of a commit. |

Messages list only the jobs that changed; see change-only-messages.md.

Scheduling is in state machines without I/O. The saving order, election and replication are short coroutines over injected
interfaces instead, since as state machines they would have been mostly continuation bookkeeping. The simulator runs both.

## Differences from the first design

- **Sole-replica chunks are not batched apart.** A late batch is accepted unless another site has claimed or saved one of
  its chunks. Each rejection therefore follows progress elsewhere, so a slow link cannot livelock. A site that returns from
  a partition may redo some sole-replica chunks.
- **Cross-site duplicates do not travel in separate batches.** The first version let the first claim win at the master, and
  assumed that the race window of one round trip was negligible. Wrong: a cold light query on 600 workers processed 25,065
  chunks instead of 20,000, and took 7.4 s instead of 4.6 s. We attribute this to sites dropping everything that they had
  merged with a lost chunk; no trace confirmed it. Now a worker keeps a contested packet apart until the master confirms
  the claim (f3fd60a). The cold case was not measured again on 600 workers.
- **A worker's claim survives its silence** unless another worker claims the chunk first.
- **Only the master handles read failures.** That costs a round trip per failure and keeps replica choice in one module.
- **Each commit usually stores the total**, which is as large as a dense delta and needs no separate checkpoint.
