# Flushes without late workers

## The problem

With one of 14 workers paused for 5 s every 3 s, finished chunks took 16 to 31 s at p95 to reach a view. There were three causes:

- A round needs every member and every worker that sums a shard. It ended only when the sub-master removed the paused one, after 3 s.
  By then the next worker was paused.
- The site's batch waited as long for a paused worker that was in no round.
- That worker's own outputs then waited for the next epoch, 8 s later.

## Options

| Option | Outcome |
| --- | --- |
| Finish the round without the late member | Not built. Some shards already include it and others do not, so each would have to be summed again anyway. |
| Ask members whether they are ready, and then choose | Not built. It adds a round trip to every flush, and a pause during the round still stalls it. |
| Start again without a worker that has been silent for 1.25 s | Chosen. Members still have their partials, so the existing abort suffices. |

Among 100 workers some member is nearly always late, and a round of the whole site would never end. For 30 s after such an abort, each
group of about 12 therefore has its own round, which costs the sub-master one result per group. A late worker's partial follows in
a batch of its own as soon as it reports again. The silence limit grows with the partial, since splitting a large one delays heartbeats.

## Results

`python -m benchmarks.paused_workers --seconds 90`: one site of 14 simulated workers, a 20 MB result and 3 s chunks. Both versions ran
at the same time, on two shared cores each.

| Three runs | Before | After |
| --- | --- | --- |
| Chunk to view, p95 | 14.4, 20.2, 23.4 s | 8.4, 8.8, 8.7 s |
| Longest | 18.9, 28.1, 30.8 s | 10.1, 10.1, 10.4 s |
| Chunks shown; repeated | 274, 261, 235; 64, 73, 100 | 293, 287, 289; 39, 56, 57 |
| Oldest chunk that no view had at the end | 15.4, 86.3, 15.5 s | 14.4, 15.5, 26.9 s |

The three changes were not measured apart, and no site of 100 workers was run.

## What remains

A worker that is silent for 3 s loses its chunks. If they are granted again before it returns, it discards its whole partial, and that
work is repeated. Such a chunk counts from its second end, and probably explains the oldest chunks that no view had at the end.
