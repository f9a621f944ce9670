# Registration from metadata

## Problem

Registration hashed every byte before a first query could start. The hash does three jobs: it compares replicas, tells an edit
from a `touch`, and finds later corruption. Only the first must precede a query.

## When to hash

| Option | Outcome |
| --- | --- |
| Pin one replica until the others are known to be equal | Not built. A query that loses the pinned replica cannot continue, unless every partial records the checksums of the baskets that it read. |
| Keep the later hash only in the node's index | Not built. The index is a cache, and a URL under no storage root has no index directory. |
| **Hash at once whatever shares a fingerprint. Identify the rest by their stamps, and let the leader add the hashes to the manifest later.** | Replicated files gain nothing. |

Files of up to 16 MiB are hashed at once. For a larger one, corruption that keeps the stamp and precedes the hash is as undetectable
as corruption before the registration. The hashed record keeps its stamp revision, so friends and entry lists made in between still match.
Column cache keys change once. Keys from the stamp alone would avoid that miss, but would serve old columns after an edit that kept a
URL's modification time, even to a new registration.

## Gain of each change

`python -m benchmarks.registration`, on a loaded AMD EPYC VM whose hypervisor may cache evicted files. The 1.9 GB file has 1,500 branches,
192,000 baskets and an LZMA record. ROOT merged it from 64 copies of one file, so its record compresses better than a real one.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| No hash | 1.9 GB file, evicted | 1,712 ms, 1,940 MB | 114 ms, 1.31 MB |
| Entry count and boundaries from a prefix of the record; the index at first use | The same | 114 ms | 8 ms |
| Basket tables stay bytes | Index of 150,000 baskets, uncompressed record | 106 ms | 32 ms |
| Branch headers are matched against the previous file's | Parser's time per branch, under a profiler | 38 µs | 18 µs |
| No `np.unique`, which imports `numpy.ma` | A scanner's first file | 64 ms, against 26 to 43 for later ones | not measured |
| 16 URLs at once per scanner | 500 small URLs at 40 ms, two slots | not measured here | 6.3 s by HTTP, 7.0 s by XRootD |
| Fork servers for the confined scanner and its reader | The same | 6.3 s, 7.0 s | 3.9 s, 3.6 s |
| One heap for the scanners; not kept | 24 files of 1,000 branches | 0.25 to 0.31 s | 0.22 to 0.28 s |

The first plan took the boundaries from `fAutoFlush`. It is 0 in all four public NanoAOD samples and a byte count in uproot's files, so
they come from the first 32 branches. The full index applies the same rule, or a file's chunks would depend on the state of a cache.

A URL under no storage root is still indexed at registration, because only the masters can store its index. Larger batches of such
URLs would have put gigabytes of indexes in one response, so the batch size follows the largest index seen.

## Against the peers

docs/benchmarks.md has the times. On wide files livehist and RDataFrame are within the noise of each other. Their records of 0.5 MB are
indexed at registration, for 16 to 21 ms of CPU time each in a warm scanner, which is about as much as the query needs.
