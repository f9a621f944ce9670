# Many keys and many small histograms

## Problem

Every dict key was a node that each daemon decoded, validated, merged and encoded under the GIL. A `Counter` of 2 million
keys took 62 s, and delayed other users' queries by seconds. Thousands of small histograms had the same kind of cost.

## Key tables

A `KeyTable` has sorted runs without common keys. Known keys are added in place, and new ones form a run that absorbs
those up to twice its length. One sorted array would be rewritten for each packet, which is quadratic. Overlapping runs
would avoid the search, but their size is unknown, and the output limit needs it before a merge.

The table is a field of the dict or set node, not a node type. So one odd key or value costs only its own entry, and
chunks with few keys, or partials of format 1, merge with a table without unpacking it. Keys such as 1, 1.0 and `True`
stay apart until the client sums them exactly, which saves normalizing every key.

| CPU seconds, 2 million random keys in 20 chunks | Creation | Python's merge | Executors | Daemon | Client |
| --- | --- | --- | --- | --- | --- |
| `Counter` of integers | 0.28 | 1.17 | 0.41 | 0.85 | 1.13 |
| The same with 20 million, on a busier machine | 6.6 | 18.2 | 6.4 | 15.2 | 21.3 |
| Set of integers | 0.09 | 0.25 | 0.18 | 0.34 | 0.54 |
| `Counter` of strings | 0.68 | 1.41 | 1.16 | 1.92 | 3.64 |
| Set of triples, as MessagePack | 0.68 | 0.25 | 3.10 | 3.14 | 5.32 |
| Set of triples, as integers (chosen); two runs | 0.51, 0.68 | 0.24, 0.30 | 2.9, 4.2 | 2.1, 3.6 | 0.9, 3.3 |

Sets miss three times plain Python, which reuses the objects and their hashes while the client has to create them.
Triples spend their time in cache misses while their types are checked in hash order, and in numpy's string comparisons.
On a local cluster, a `Counter` of 2 million consecutive keys takes 1.0 s, and another user's queries stay at 0.1 s.

## Bundles

Encoding replaces the small histograms of a dict by one array and a layout: their encoded nodes, with relative ranks.
Equal layouts merge by one addition, and a layout is validated once per process. Different layouts are expanded by one
level, so `{dataset: histograms}` keeps a bundle per data set. Decoding and merging 20 partials of 2,000 histograms takes a
daemon 0.07 s, against 0.37 s for hist's own `+=`. Executors still spend about 85 µs on each histogram of a packet.

## Export

A dict of floats was filled into a category axis, which searches linearly. Assigning the bins instead takes 200,000 keys
from 74 s to 3.9 s as ROOT, where uproot alone took 6.7 s, and to 0.25 s as JSON against 0.19 s. Avoiding masked arrays and
structured views took 1,000 histograms from 1.8 s to 0.77 s, against uproot's 0.53 s.
