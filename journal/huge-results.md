# A 2 GB result with live views

**Problem.** With [streamed parts](streamed-partials.md), a 2 GB result reached its client 4.6 to 5.0 s after the last chunk, but only without live views. With them, the last slice took 6.4 to 7.3 s and
the whole result 9.6 to 10.9 s, against a target of 6 s.

"Quiet" is an otherwise idle 32-core virtual machine with one worker, one sub-master and one master. It is another model than that of the figures above, and slower.
The traced runs had `--chunk-seconds 4` and did not check their results.

## The limit

The sub-master and the master each fsync 1.9 GB on the same disk, where one `dd` wrote 830 MB/s: up to 4.6 s, or less if parallel writes are faster. The whole result then needs one TLS stream of 2 GB,
which took 1.3 to 1.8 s. It cannot start earlier, because a client that watches slices may never ask for it. So the limit is about 4.6 s for the slice and 6 s for the whole result.
The arithmetic is about 15 s of CPU time, which 32 cores could do in 0.5 s.

## Where the time went

Seconds after the last chunk, in two queries each.

| Stage ends | Streamed parts | Also parallel decoding and slices | Also batches, and the worker's sum in the stream |
| --- | --- | --- | --- |
| The worker's first part | 1.7, 1.1 | 1.5, 1.2 | 0.1, 0.1 |
| Its last part, at the leader | 5.0, 4.4 | 4.5, 4.3 | 4.7, 5.0 |
| Its validation | 7.8, 6.6 | 5.2, 4.6 | 4.8, 5.0 |
| The last part of the total | 7.9, 6.8 | 9.2, 8.3 | 5.2, 5.4 |
| The client has the slice | 9.4, 8.3 | 9.3, 8.3 | **5.7, 6.0** |
| It has the whole result | 11.3, 10.4 | 11.1, 9.9 | **8.0, 8.2** |

The last column ran on another such machine. The second shows a **wrong guess:** the serial validation and the serial slice looked like the causes, but running them in threads only moved the wait to the sum.
All three share the GIL of one merge process. Seconds per 2 GB, one segment per call:

| Operation | 1 thread | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Checksum | 0.14 | 0.08 | 0.12 | 0.13 |
| Validation | 0.60 | 0.61 | 0.63 | 0.68 |
| Sum of two segments, packed | 6.3 | 2.9 | 2.1 | 2.8 |

A checksum releases the GIL once, and stops scaling at about 50 µs per segment. A sum released it more than a dozen times. That explains why [more threads](merge-processes.md#after-the-last-chunk-missed) never gained anything.

## The second design

| Option | Verdict |
| --- | --- |
| **Eight segments per step** of decoding, packing and copying | Built. A process with less than 512 MB of free budget keeps single segments, since a batch has 30 MB of temporary arrays; a test of the heap caught that. |
| **A worker leaves the sum of its last partials to their delivery** | Built, from 100 MB on. The first part leaves 1.0 to 1.6 s sooner, but the stream then does that work and ended no sooner. It gains only where the disk is faster. |
| **Parts are validated in any order,** three at a time, and by four threads in a client | Built. The client's part fell from 0.4 to 0.5 s to 0.3 s in one comparison, and was 0.3 to 0.5 s in the last runs. |
| Two parts of four threads at once, not three | Kept above 1 GiB. With three, the slice took 7.3 and 8.5 s, but that host was contended. Six parts of two threads took 9.4 and 14.2 s, also contended. |
| The last commit stores the batch, and no sum | Not built. It doubles the stored result, and only moves the sum into the whole result's download. |
| One kernel that unpacks, adds and packs | Not built. It would save about a fifth of the CPU time, and the leader already keeps up with the stream. |
| Download the whole result during its commit | Not built above 100 MB. It would meet 6 s, but put 2 GB into every client that watches a slice. |

The leader now ends 0.5 s after the last part has arrived, instead of 2.4 to 2.9 s. The last slice is at the target. **The whole result misses it** by the 2.2 s of its download and validation, after a stream that runs at the disk's measured speed.

The final code against its predecessor, alternating on one such machine, with `--chunk-seconds 6` and every view and result checked. Each run has two queries.

| Seconds after the last chunk | Before, one run | After, two runs |
| --- | --- | --- |
| The last slice | 9.1, 8.8 | 5.7, 6.9; 5.5, 5.6 |
| The whole result | 11.3, 10.9 | 7.8, 8.7; 7.5, 7.6 |
| 22 MB at six sites; the median of three queries in one run | 0.69 | 0.67 |

The master and the worker used 81 and 93 s of CPU time for a query with three commits, against 79 and 91 s.

## 60 queries of 20 MB: missed

Each view needs one copy on another master, and the leader's two links carry 60 of them in 4.9 s. [Copies to all masters](merge-processes.md#results) had a limit of 9.6 s, and copies to a majority reach
94% of theirs, with a p95 of 5.5 to 6.0 s. To bound a third design, in which followers pull batches from the sites, the links were doubled to 2 Gbit/s: the median gap was 4.3 s and the p95 5.2 s, with 268 MB/s
of writes and 4.2 cores at the leader. So it would still miss on this machine, and was not built.

## 100,000 histograms

Three runs on a contended host had longest gaps of 5.5, 5.0 and 4.8 s, and one on five shared cores 4.0 s. In that one, 2.9 s were the script's own `view.outputs`, which builds every `Hist`, and no view was older than 1.4 s
at its arrival. The miss is within the noise, so nothing was changed.
