# The end of a query with a large result

**Problem.** On 480 one-core workers, 1.9 to 2.5 s of a 22 MB query followed its last chunk, against a target of 1.5 s. The last site's round among 80 workers had 1.3 to 2.2 s of that.
[Streaming by segment](streamed-partials.md) had gained nothing there.

## Bytes, copies and messages

| Per worker, for R = 22 MB | Now | Floor | Why |
| --- | --- | --- | --- |
| Bytes sent; received | 1.0 R; 1.0 R | R; R less the sub-master's share | Each worker has every bin filled, and some worker must receive each partial. |
| Bytes per number | 8.0 | 7.9 | The entropy-coded tags are 0.8% of the bytes. The rest are mantissas of weighted sums, which no exact encoding shortens. |
| Calls made; served | About 11 each, of 2 MB | 1 | Designs with fewer partners were slower; see below. |
| Passes over R in the daemon | 10: fetch, verify, merge, pack, store, encrypt, decrypt, verify, unpack, add | 4 | On one machine, without a tunnel, the daemon needs 0.22 s of CPU for a whole query of four chunks. |

On 60 machines at one site, the median worker had finished its part of a round after 0.45 s, which is the time to send and receive R through the tunnels of these machines. The round took 0.66 to 1.04 s.
The slowest worker needed 0.3 to 0.7 s for a split that took the median one 0.07 s. So the bytes are at their floor, and the loss is that of two barriers on the slowest worker: its last chunk, and then its transfers.

## Designs

Commit 284e7782 (branch `merging-variants`) has all of them. They alternated on 60 one-core machines at one site, without link delays, with a
sub-master of four cores. Every answer was checked. The times are medians of four queries. The second column takes the latest of the machines' clocks, which differed by up to 0.4 s, so only its differences count.

| Design | Query, s | Last chunk to client, s |
| --- | --- | --- |
| All-to-all in groups, after the site's last chunk | 4.5 | 1.58 |
| One binary tree that streams parts of 1 MB, with the slowest workers as leaves | 4.5 | 1.94 |
| Two trees with three children per node | 4.7 | 1.92 |
| Four trees with four children; with the slowest as leaves; with six children | 4.6; 4.4; 4.7 | 1.49; 1.80; 1.76 |
| All-to-all, where only the faster half of each group sums | 4.4 | 1.78 |
| **All-to-all, started when six workers are left, who deliver directly** | **3.98** (3.78 to 4.05) | **1.32** |
| The same when a quarter is left, who have a second round | 4.09 | 1.28 |
| Four trees, started when six, a quarter or half are left | 4.25, 4.15, 4.23 | 1.53, 1.34, 1.47 |

**Wrong guesses.** A streamed tree needs two connections per worker, and overlaps with the transfer to the leader, so it looked best on paper. But a sum's head needs the heads of all levels below, which took 0.4 to 0.9 s,
and any slow inner node throttles the whole stream. A worker's share of the finished chunks did not predict its speed in the next second: choosing summers by it made both shapes slower.

## What was built

The round keeps its shape, and starts once six workers are left. It also starts when half have been idle for the time of a transfer, since the last chunks of 480 workers ended over 1.2 s. That rule was not among the measured ones.
The sub-master then receives up to 9 R instead of R, and sums them part by part into one batch. An [earlier attempt](streamed-partials.md#what-went-wrong) kept the late workers in the round as senders, so it still waited for them.

On large clusters of these machines, the first packets to a new peer take 0.4 to 0.7 s. So a busy worker is not removed from its trees, which would shift every pair across groups. Another worker of its group sums its shard,
and it passes the sum on. For the same reason a group's only member now sends through that group's workers, and not straight to the roots.

The virtual model shows little of the gain, since its workers have constant speeds and its partials no parts: 5.73 against 5.83 s on 360 workers, over four seeds, and 5.99 s with three last workers instead of six.
With ten workers per site the rule seldom applies, because it needs seven finished workers after the leader has declared that the job is draining.

## On 480 workers

Four queries at c03f213a, with this session's other changes and on other machines than the earlier runs, so the gain is not that of the round alone. The times count from the leader's event "all chunks processed",
which follows the last chunk's end by about 0.1 s.

| | Before | Now | Target |
| --- | --- | --- | --- |
| To the last batch | 1.3 to 2.2 s | 0.66, 0.87, 0.79, 0.83 s | |
| To the client | 1.9 to 2.5 s | 1.14, 1.26, 1.20, 1.14 s | 1.5 s |
| The whole query | 7.5 to 10 s | 7.07, 5.82, 6.11, 6.72 s | 4.5 s |

The chunks ended after 4.6 to 5.9 s, so no change to the merge can meet 4.5 s. On one core, a chunk of 40,000 events takes 29 ms for its 100 fills, of which about 8 ms are Python's overhead per call, and 6 ms for its exact sum.

## The leader's last commit

With 12 workers at six sites and 50 histograms of 20 MB in all, the commit followed the last batch by 0.28 s on a quiet 32-core machine. The merge process began to decode when the last site announced its batch, and the
heads then queued behind 60 parts. It needs 0.6 s of CPU, but took 0.45 s on 32 cores and 0.33 s on four: by a count from the source, it hands the GIL over about 2,500 times.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Decode each batch from its announcement on | Last batch to commit, quiet; medians of six queries in two alternating runs | 0.280, 0.278 s | 0.177, 0.165 s |
| | Last chunk to client | 0.70, 0.71 s | 0.54, 0.53 s |
| Validate a part's segments in one call | Six complete batches to their blobs and view, four shared cores | 0.382, 0.349 s | 0.345, 0.312 s |
| Not kept: one thread per part, or two or six parts at once | The same, quiet; the query's last commit | 0.47; 0.17 s | 0.38 to 0.40; 0.21 s |
| Not kept: longer matches in the tags' compression | Decompression per number | 1.5 ns | 1.3 ns |
| Not kept (5b1ef385, branch `merging-commit-wait`): a live commit also waits for the last chunks, and 2.5 s for the last round | A trial of 20 files, quiet; 240 virtual workers | 0.57 to 0.85; 5.98 s | 0.59 to 0.77; 6.02 s |

## 2 GB with live views

One worker ran four chunks of 8.5 s, and its client watched one slice. The first measurement ended 8.9 and 19.5 s after the last chunk, because a flush of 2 GB had begun just before it. From the source, there were two ways to that. A sample
was postponed by exactly the time within which the job was expected to end, and 8 s without a finished run counted as a stall. A sample is now postponed twice as long, the first one too, and the stall window grows with the result.

The last slice then came after 6.4 and 7.3 s: 4 s until the leader has the batch, and 2.5 to 3 s more until it has added the previous total and stored the sum. The whole result, which such a client asks for only then, takes 3.3 to 3.7 s more.
Storing only the batch would commit sooner, but the result would then occupy up to four times the disk, and the client would wait for the same sum.
