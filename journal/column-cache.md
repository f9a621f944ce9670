# Caching decoded columns

## Problem

An analyst reruns an edited analysis over the same files, and on LZMA files nearly all read time is decompression.

## Options

7 columns of 100,000 events; median CPU ms of 7 runs, with the range of that median over three sets of runs on a shared
AMD EPYC VM. The page cache was warm, for the cache directory too.

| Codec | No cache | Decoded columns in the executor's memory: hit (one set) | Decompressed frames in a directory: hit (two sets) | The same: miss (single runs) |
| --- | --- | --- | --- | --- |
| LZMA | 114-138 | 0.6 | 1.6-1.7 | 117-119 |
| zlib | 15-19 | 0.8 | 1.8-3.5 | 22-31 |
| zstd | 5-8 | 1.0 | not cached | |
| LZ4 | 3-4 | 0.5 | not cached | |

The cache in memory (commit f472470) is the fastest, but useless for this purpose: edited code runs in new executors, so
it never hits. It was removed.

The frame cache is shared through the file system. Its key is a hash of the compressed frame, so it needs no
invalidation, serves TTree and RNTuple alike, and keeps the sharing of offsets. It does not save the read of the compressed
bytes, so it does not reduce WAN traffic.

## Choice

The frame cache stays behind `livehist.set_decompression_cache`. It gains about 70x on LZMA reads. It is off by default
because it takes disk space, slows a first pass over zlib files, and its directory is not private to one user.

## Affinity

Files on a worker's own disk return to that worker anyway. With shared storage, the hit rate fell with the number of workers.
Chunk indexes ascend with a hash of the file name, so the k-th of n readers now prefers the k-th n-th of the indexes, and takes
any chunk once those are gone. This needs no state and no report of cache contents. Its weakness is that the ranges move when a
worker joins or leaves, or when the set of data sets changes.

Four workers of two slots with separate caches, 64 LZMA files, five runs each:

| | No cache | Filled cache |
| --- | --- | --- |
| Without affinity | 1.24 s (1.22 to 1.32) | 0.81 s (0.67 to 1.05) |
| With affinity | 1.24 s (1.22 to 1.33) | 0.41 s (0.38 to 0.42) |
