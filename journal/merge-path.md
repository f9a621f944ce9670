# The final flush: direct or through a tree

**Problem.** At the end of the typical query, each of a site's 100 workers holds 17 MB. The estimate was 5 s at 500 MB/s.
A sub-master received only 130 to 210 MB/s while using about one core; the machines' network tunnels appear to be the limit.

Both designs are in the code, behind `merge_tree`. The tree is not planned: whenever two workers wait for a credit, one
collects the other's partial. A collection is a packet whose outputs are fetched instead of computed, so the claim rule
covers its failures.

| Seconds to the result, runs alternating | Direct | Tree |
| --- | --- | --- |
| 100 workers, one site, 1,920 files | 11.6, 11.5, 11.5 | 7.7 (first run of the code), 6.5, 6.4 |
| 600 workers, six sites, 20,000 files (33229eb) | 18.7, 19.8 | 12.5 (first run of the code), 9.8 |

The tree is the default. Its cost is fewer views near the end (6 or 7 instead of 15, longest gap 3.4 s instead of 2.5 s),
and connections between workers. Turn it off where a firewall blocks those.

Of the remaining 10 s, the chunks take about 3.5 s, the tree 4 s, the last batches 1 s, the commit 0.8 s and the client's
transfer 0.6 s. Pairs are formed only once a worker has no work left, so the tree does not overlap with processing.

## A first query of 31 s

The first query on 100 workers took 30.8 s and the second 2.5 s. Each worker fetched each shipped file on a connection of
its own, 16 at a time. The sub-master could not finish 1,600 TLS handshakes within the timeout, and the workers retried.
With one call per code version, the first query took 2.5 s.
