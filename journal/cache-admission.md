# What the column cache admits

## Problem

The cache took every column at its first read. In a scan of 32 TB, workers without chunks reread their files at 85% of a core to transcode them, while
others waited for those files. Over XRootD the cache wrote 0.9 to 1.5 times the bytes that a query read, and a first read of LZMA ran at a third of the codec's rate.

## Options

| Rule | Result |
| --- | --- |
| Only at the second read | Not built as such: a trial would lose the daemon's prefetching, and its first rerun would miss. |
| The same, but a job's first 64 MiB at once | A scan of 405 MB spent about 1.5 of its 5.9 CPU seconds on those. On LZMA, gaps between runs started a background task of 2.5 s. |
| **A job is small until a chunk exceeds 8 MiB, or its total a limit** | The scan is recognized in its first chunk, and writes nothing. |
| A small job's LZMA in the background | The first query of 25 files took 1.1 s against 2.3 to 2.6, but a rerun 1.5 s later 1.6 to 1.8 s against 0.2. It is transcoded at once again. |

A worker remembers which job last read each chunk, with its branches, for as many bytes as the cache holds. That is the ghost list of 2Q. A repeated scan that exceeds
the cache never finds itself there. Comparing branches keeps a three-column scan from making a later full scan look like a repetition.

Background transcoding ends for a job after three chunks in a row that were not twice as fast, since each attempt rereads its chunk.

## Small queries

Milliseconds for a newly edited query of six branches on one slot: the first, the second, and the median of seven more. Two alternating runs on a loaded machine.

| Files | 0.1.0 | This design |
| --- | --- | --- |
| 25 zstd, path | 387, 213, 224; 357, 228, 214 | 351, 202, 219; 428, 217, 219 |
| 25 LZMA, path | 2,026, 165, 150; 2,372, 182, 189 | 1,660, 153, 184; 1,774, 199, 217 |
| 300 tiny, path | 577, 667, 707; 520, 530, 531 | 648, 572, 564; 601, 598, 549 |
| 25 zstd, XRootD | 580, 410, 376; 516, 275, 269 | 566, 415, 322; 467, 385, 327 |
| 25 LZMA, XRootD | 2,327, 236, 264; 2,135, 176, 191 | 1,767, 210, 202; 1,886, 251, 213 |
| 300 tiny, XRootD | 2,206, 1,616, 1,220; 2,149, 1,281, 1,930 | 1,671, 1,022, 1,071; 1,994, 1,162, 984 |

Cached LZMA from a path was 15 to 23% slower in both runs, and equal in two earlier ones (179 and 209 against 193 and 199), which does not resolve a difference.
