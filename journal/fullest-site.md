# The site with the most data, on 480 workers

**Problem.** A cached scan takes 1.25 to 1.5 s against a target of 0.8. Combinatorics takes 12 to 15.5 s as a first run, and 5.8 to 12.1 s as an edit, against 8. Two fifths of the workers' time is idle,
and earlier gains in virtual time did not appear on machines. The evidence below is the start time, worker and file of every call in nine runs.

**Decision.** Nothing changes. Three designs showed no gain, and were reverted.

## Combinatorics

The site's total is not the bound: 99% of the events are shown after 6 s. The rest is a few costly files of that site, which take 2.4 s per 100,000 events.

- **Cheap chunks fill the links.** In four runs, the leader moved 15 to 42 million ordinary events to other sites, from the first second on. About 10 million crossed one link, which needs about 5 s for them and can supply only about three slots.
  In the two of those runs that were examined, an ordinary chunk took 0.6 to 1.0 s at such a reader instead of 0.03, and a costly one 4 to 7 s per 100,000 events instead of 2.4. The last calls of those four started at 11.2 to 14.9 s.
  The other five moved only costly chunks, and their last calls started at 6.2 to 7.1 s. They were all edits with warmer caches, and three of the four were first runs, so this is a correlation.
- **A first run finds costly files late.** One worker has the only copy of three, with 574,000 events. While one call occupied it, its ordinary files moved to partners, and serving those took its core.
  That call was divided only after 7 s, and the next costly file started at 9.1 s.
- **The virtual model's links are first in, first out,** so a costly chunk that is requested first arrives first. On machines, all reads share the link.

| Design | Virtual time: first run, edit | On 480 machines: first run, edits |
| --- | --- | --- |
| Unchanged | A: 10.3, 7.8. B: 8.9, 6.5 | 13.1, 12.1; and later 12.1, 5.8, 6.9 |
| A costly chunk counts as waiting for its bytes as soon as an ordinary one (7d9f70dd) | A: 10.3, 7.6 | 12.3, 7.6, 8.6 |
| Also half the thresholds for a division, divisions with fewer idle slots, and large chunks first (2da7a559) | A: 9.3, 8.0 | 15.5, 9.0, 8.3, 9.5 |
| In a job's last 10 s, a chunk crosses a link only if that could supply a tenth of the source's slots with such chunks (d33cc75f) | B: 9.4, 6.1 | Not run |

A is the mean of six seeds on 180 workers with slow first connections. B is that of four seeds on 480 workers with shared links and a transfer cost of 10 ns per byte, which moves 14 to 19 million ordinary events too.
Single seeds differ by 1 to 2 s. Both models were scratch variants of `benchmarks.virtual_traffic`. On the machines, the caches grew warmer from series to series, which explains more than the changes do.

The last design is the one to try on machines. It removed all ordinary moves from edits, but in that model they cost less than on the machines.

**Wrong guess:** that the emulated network delays first connections by seconds. A model with that delay gave the measured 16 and 12 s, and the measured 3% of bytes across sites. But connections took 38 to 113 ms on the idle cluster.

## The cached scan

The fullest site has the only copy of 1.38 times its share of the events, and one worker of 2.6 times its share. Chunks start at 0.11 s, an executor needs 0.05 s, a mean share 0.24 s, and the way to the client 0.19 s.
Even with a perfect balance within that site, the scan thus takes about 0.68 s. Without any move, that worker needs 0.98 s. The last chunks ended at 0.9 to 1.3 s: a move takes a report, a plan, a recall and a packet,
and the partner must then start an executor. Sending such a chunk to another site costs more than processing it.

In open traffic, the two slowest scans, of 12 and 14 s, arrived in the first 7 s, on empty caches and beside other whole-data queries. The next took 7.9 and 6.2 s.

## The tail at full size

No design was tried. [The closed groups of replicas](replica-balancing.md#closed-groups) bound it at 1.17 to 1.25 in the model, and the measured value is 1.21.
