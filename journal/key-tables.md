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

## Histogram tables, which replaced the bundles

Bundles merged only with byte-equal layouts. A result such as `{variable: {sample: Hist}}` has other samples in every
partial, so each histogram became a node again at every hop: 20,000 of them cost the leader 11 to 13 CPU s in one query.

| Option | Verdict |
| --- | --- |
| Keep several bundles side by side, one per layout | Not built. A run sums chunks of several samples, so the layouts multiply, and conflicts between them still need nodes. |
| One table per dict | Not built. `{sample: {variable: {shift: Hist}}}` has thousands of small dicts. |
| Light leaves in the tree, with the bins in one array | Not built. A commit walks the tree seven times, at 1 to 3 µs per entry each. |
| Records as numpy columns | Not built. Paths would be fixed-width strings, and growing categories need a dict per histogram anyway. |
| **A flat dict of immutable records by path, and an array per row length** | Chosen. A copy shares the records. One array per *schema* would cost a kernel call per variable. |
| Dict subclasses that build a `Hist` on access | Not built. `type(outputs) is dict` would break, and a copy of a prototype is fast enough. |

CPU seconds for two partials of 15,000 histograms of 50 weighted bins, whose sum has 20,000, on one core of a busy machine; single runs:

| Step | Bundles | Table | With prototypes | Without garbage collections |
| --- | --- | --- | --- | --- |
| Convert one chunk's 15,000 in the executor | 1.2 to 1.3 | 1.1 to 1.2 | 0.8 | 0.3 |
| Merge | 0.91 | 0.035 | | |
| Copy the total | 0.35 | 0.005 | | |
| Encode the total | 0.31 | 0.033 | | |
| Decode the total | 0.20 | 0.060 | | |
| Describe | 0.90 | 1.2 | 0.6, with cached axes | 0.24 |
| Build the user's histograms | 2.2 | 2.0 | 1.0 | 0.45 |

`Histogram.view` takes 20 µs for a `Weight` storage, nearly all in numpy's parser of buffer formats, whereas the pickled state of the C++
object has the same bins after 1 µs. So a small histogram is converted through that state in both directions. Histograms with a growing
axis still take the general path. Half of what remained was Python's garbage collector, which the client now pauses while it builds a view.

End to end, 1,200 chunks of 100 histograms for 200 samples, on four workers that share three cores, in three alternating runs. The new
figures include the change to merge processes, whose time counts towards the master's.

| | Time, s | Longest gap between views, s | Master's CPU, s |
| --- | --- | --- | --- |
| 94c0d2c | 25.0, 29.9, 26.4 | 8.2, 8.9, 9.3 | 11.2, 12.9, 11.8 |
| Tables | 13.1, 12.3, 9.0 | 2.4, 2.9, 1.8 | 3.9, 4.7, 2.1 |
| Tables, 100,000 histograms from 3,000 chunks; one run | 27.6 | 4.4 | 7.4 |

The target of 1.5 s of the master's CPU is missed. Its profile is flat: a third adds bins, whose rows move between packed segments; a quarter
decodes and validates batches; the rest encodes, transfers and writes each commit's total.

## A watcher of 100,000 histograms

The gap between its views is the client's own time. With the previous view still alive, decoding took 0.7 s instead of 0.25 s, for garbage collections, which now pause. Attributes without mutable values are decoded once,
which takes building the histograms from 2.9 to 2.4 s. Both are CPU times on a busy machine. The script's 20,000 histograms cost the master's daemon 0.7 to 0.9 s, and its merge process 2.2 s.

## Many keys with lists

Sixteen chunks that each returned the same 200,000 keys with a short list did not end within 400 s. Each chunk's list was a fragment, which cost every encoding 23 µs and every decoding 12 µs, so
the total took two minutes per hop. The timeouts of flushes count keys, not fragments, so its transfers were probably repeated too.

| Option | Verdict |
| --- | --- |
| A field of the node for short fragments, which msgspec encodes natively | Not built. The encoded node is the key of a stored instance's skeleton, so a resumed query would have got two groups per instance. |
| A table of lists, like that of numbers | Not built. It would be the fastest, but is a third kind of table in every operation on a dict. |
| **A merge joins adjacent fragments below 256 bytes into a run** (format 7) | Built. The order of fragments and a single chunk's nodes stay as they were. |

The sum of four chunks is encoded in 2.8 s instead of 18.6 s, under a profiler, and that no longer grows with the chunks. The query ends in 69 s on four workers that share four busy cores with the other nodes.
What remains is about 15 µs of Python per key and hop.

## Sparse histograms

A `ChunkedHist` went through `to_hist`, and counted with every combination of its categories: 2 MB were refused as 6.5 GB. Its node already
stored only filled rows, so it is now converted row by row, and counts with those. A `Hist` still counts densely, since its user gets it so.

## Export

A dict of floats was filled into a category axis, which searches linearly. Assigning the bins instead takes 200,000 keys
from 74 s to 3.9 s as ROOT, where uproot alone took 6.7 s, and to 0.25 s as JSON against 0.19 s. Avoiding masked arrays and
structured views took 1,000 histograms from 1.8 s to 0.77 s, against uproot's 0.53 s.

## Growing axes, and moved rows

The prototype's signature already had the categories, which the histograms of one chunk mostly share, so it now also caches where each row's numbers are. For 5,000 histograms of three
categories and 50 weighted bins, a conversion takes 60 µs instead of 250 to 270, and building the user's histogram 60 instead of 190 to 210.

A table whose rows differ in order went through a new dense window in every merge, and the windows were then summed. Up to 4 million numbers, the sum is now dense and updated in place.
Merging eight batches takes 0.21 to 0.26 s instead of 0.31. With decoding, four commits and their views, the same work takes 0.6 to 0.9 s in a process whose heap is mapped.

End to end, that is lost in the noise. In three alternating runs on five busy cores, the master with its merge processes took 3.4, 2.1 and 2.8 s for seven views, against 1.4, 1.9 and 3.4 s for five to seven
at b0e2cbc6. Its daemon alone took 0.5 to 1.0 s, against 0.3 to 0.5 s. **The target of 1.5 s is met only by the daemon.** The merge process's profile stays flat: 30% merging, 22% decoding and validating,
20% building the encodings and 14% packing. The rest of the difference to the warm figure is probably new pages.
With 100,000 histograms, one run had gaps of up to 3.9 s, for 5.2 s of the master's CPU.
