# Output types beyond sums

## Classes with their own addition

Problem: the converter chose a node by `issubclass`, so a `float` whose `+` is a maximum gave 58 for 39, and a `Hist`
subclass kept only the first chunk's attributes. The coffea Runner had a second mechanism for other classes.

| Option | Result |
| --- | --- |
| Refuse subclasses that override addition | Correct, but valid coffea processors fail, and two mechanisms remain |
| Send pickles | A view could run code in the client |
| Send the base value and the attributes as nodes, keyed by rank (chosen) | One mechanism for `submit`, `run_local` and the Runner; bit-identical to a sequential run, even for an addition that is not associative |

Classes are found by module and name, because shipping a class by value does not preserve `__qualname__`.

### Merging them on the cluster

Problem: one state per chunk exceeds the 4 GiB limit after 34 chunks of a 128 MB histogram. topcoffea's real `HistEFT` could not be
sent at all: its attributes hold axes and a generated class. It now travels as the arguments of its `__reduce__`.

| Option | Result |
| --- | --- |
| Merge tasks in executors, along a fixed tree | Not built. A view must hold every complete subtree of its coverage, and with a slow or absent site that is a constant fraction of the chunks. Bounding it needs a window that stalls all sites. |
| Merge in any order, and record it for `run_local` | Not built. Two runs of one query would differ. |
| Test the addition on sample values | Not built. It misses a saturating or conditional sum, which gives a wrong result. |
| Trace the addition on symbols that record every other use (chosen) | It holds for all values, since the method cannot have seen any. The summands merge as ordinary nodes, so daemons, scheduling and the commit protocol are unchanged. |

A `HistEFT` of 2 x 30 x 50 x 378 bins stores 2.9 MB after 10 chunks and 6.7 MB after 200, where more bins are filled. It equals
`run_local` bit for bit, and coffea to 1e-14. Its `SparseHist` needed two added lines to fill under stock boost-histogram 1.8, in which
a growing fill replaces the axes.

Memory still grows with the distinct skeletons, as for a class that keeps a per-chunk maximum beside its histogram. Grouping applies
only to instances with a histogram or an array.

Adding each group once, at its first chunk, was wrong: a last-wins attribute over the chunks A, B, A gave B. Merging only adjacent
chunks would keep a histogram for each gap in a live view's coverage. So a group also has the set of its ranks, and the client adds one
operand per run, with zeros in all but one. It does that twice, with the sums in the first and in the last runs, and refuses
a class for which the two differ.

## Column dtypes

numpy and awkward promote int64 with uint64 to float64. Requiring equal dtypes would refuse data sets whose files
differ harmlessly. Checking only when the view is built would fail after the whole query. Each column therefore carries
four flags per numeric field. Their union is independent of the merge order, and fails the first merge that has no
exact dtype.

## TopK

Daemons cannot slice encoded records. One segment per chunk would retain up to count² records, and one per record costs
a `to_buffers` call each. The records of a chunk that reach the result are a prefix of its sorted records, so blocks
that end at powers of 4 retain at most 4 x count records, for log4(count) encodings per chunk.

## Lists of histograms

coffea concatenates them. Someone who returns `[h1, h2]` from a plain function would then read the first chunk's `h1`
as the total, so they merge by index. Only those of coffea processors are concatenated.
