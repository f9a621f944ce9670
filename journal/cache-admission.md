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

@SMALL@
