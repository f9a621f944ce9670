# Output types beyond sums

## Classes with their own addition

Problem: the converter chose a node by `issubclass`, so a `float` whose `+` is a maximum gave 58 for 39, and a `Hist`
subclass kept only the first chunk's attributes. The coffea Runner had a second mechanism for other classes.

| Option | Result |
| --- | --- |
| Refuse subclasses that override addition | Correct, but valid coffea processors fail, and two mechanisms remain |
| Send pickles | A view could run code in the client |
| Send the base value and the attributes as nodes, keyed by rank (chosen) | One mechanism for `submit`, `run_local` and the Runner; bit-identical to a sequential run, even for an addition that is not associative |

Its cost is memory that grows with the chunk count. Removing that needs merges in executors, along a fixed tree.
Classes are found by module and name, because shipping a class by value does not preserve `__qualname__`.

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
