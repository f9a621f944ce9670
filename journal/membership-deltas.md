# Membership as deltas

## The problem

A sub-master described its site in one `Capacity` message that listed every worker. Any arrival or departure resent it, forced a
snapshot of all the site's jobs, and made the leader locate every chunk of every job again: 0.35, 2.0 and 9.5 ms per job at 600, 2,400
and 10,000 workers. Workers from batch systems come and go all the time.

## Design

- Each node has one immutable `Member` record. A report lists those that changed, and the existing rule for lost reports, a snapshot,
  covers them too. A new property of a worker is one field.
- The leader logs the storage roots that a site has gained or lost. A job looks at the log when it is next scheduled. It skips roots
  that it does not read, and otherwise runs the unchanged location code on the chunks of those roots alone. A seeded test compares
  this with a full update under random arrivals, departures, failures and slow roots.
- A site's first or last slot, a failed read, or more than 1,000 changed roots still cause a full update.

The alternative was to keep a count of reachable replicas per chunk. It would have repeated the rules for failed and slow replicas
in a second form.

## Results

The leader's time for one job of 20,000 files with two replicas each, after one worker has come or gone:

| Workers | Full update | A worker with a disk | A worker without one |
| --- | --- | --- | --- |
| 600 | 0.48 ms | 0.40 ms | 0.003 ms |
| 2,400 | 1.6 ms | 0.20 ms | 0.003 ms |
| 10,000 | 11.4 ms | 0.26 ms | 0.003 ms |

These are medians of 15 changes, in CPU time on a shared machine.

A sub-master still plans each job again after a change, at a cost that grows with its workers, but within the planner's budget per tick.
