# A job's last chunks

**Problem.** In open traffic, views were up to 16 s apart on 60 real workers. A trace of every run in
`benchmarks.virtual_traffic` showed three causes:

- A worker gave a query's last 12 s chunk one equal share of its core, so the chunk took 60 s.
- Newer scans suspended an older scan's last run, which needed 0.1 s, for 2 to 4 s.
- A sub-master could make a trial wait for another query's long chunk.

**Decision.** Workers order jobs by the priority of their remaining work, and charge less to a job that has little left.
Sub-masters keep the priority of the whole job. A job shares a slot with a long chunk if its user lags by the required lead,
which replaces the count of workers per job.

## Options

Virtual time, `--cases traffic --seconds 60`, 60 workers, seeds 1 and 2, in seconds. The longest chunk takes 13 s. Shares
are multiples of an equal share, on 18 workers over 90 s. A scan p95 is close to the slowest scan, and is noisy.

| Option, each with the new sharing rule | Scan median | Scan p95 | Mean of all | Longest gap | Shares |
| --- | --- | --- | --- | --- | --- |
| Before, without that rule | 1.3, 0.8 | 4.1, 3.1 | 6.4, 5.8 | 24, 27 | 0.55 to 1.70 |
| Remaining work at both levels, with the lower charge | 2.0, 1.0 | 3.3, 2.7 | 5.6, 5.7 | 16, 22 | 0.21 to 1.57 |
| Only a lower charge, from the count of unfinished chunks | 1.2, 0.8 | 7.2, 7.5 | 6.7, 6.3 | 15, 21 | |
| Remaining work at workers, with the lower charge | 2.0, 1.5 | 3.4, 5.3 | 6.2, 5.7 | 14, 25 | 0.60 to 1.29 |
| **The same, with promotions in undiscounted time** | 1.7, 0.8 | 3.4, 3.1 | 6.3, 5.3 | 15, 21 | 0.64 to 1.49 |
| As the last, but only the lower charge | 1.7, 0.7 | 6.9, 2.8 | 6.8, 5.6 | 16, 20 | |

On 18 workers with seeds 1 to 3, the chosen option changed the longest gap from 43, 13 and 3.5 s to 15, 2.5 and 2.5 s, the mean
from 8.6, 5.0 and 4.2 s to 7.9, 3.9 and 3.8 s, and the scan p95 from 6.0, 3.3 and 2.1 s to 7.2, 2.8 and 2.0 s. Beside an endless
neighbor, the mean fell from 7.1 to 5.7 s, but the gap rose from 9 to 15 s. Remaining work alone, at both levels, left gaps of 45 and 20 s.

Never duplicating a suspended run raised the medium query's p95 from 23 to 45 s in one seed, so it was dropped.

## What remains

- A gap of 5 s needs chunks of under 5 s. Splitting by time would make a result's bits depend on the load.
- Combinatorics alone, with 5.2 s of CPU per slot and a longest chunk of 6.7 s, takes 9.4 s in virtual time, and 8.8 to 9.3 s as an
  edit. The costly chunks start after 2.3 to 2.9 s in the first run. In an edit, serving other workers' reads adds up to 1.5 s to them.
- A scan alone is bound by unreplicated files: one of 60 workers has the only copy of 1.85 times the mean load.
- If a duplicate of one chunk of an overdue run wins, the whole run is cancelled. One trace lost 5 s of a costly chunk in that way.
