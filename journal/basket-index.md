# The basket index

## Problem

uproot takes about 0.5 s to parse a tree of 1,000 branches, and the seven columns of the dimuon query take 3 ms to read.
The index must make opening a file negligible next to those 3 ms.

## Design

One MessagePack record with a version and an XXH3 checksum. Its large members are byte strings that msgspec returns as
views: a table of (offset, size, stop entry) per basket, and the zstd-compressed branch descriptions with their hash. A
reader decodes the descriptions once per distinct hash, and bisects the table in place. Basket key lengths and
uncompressed sizes are not stored. They are in the key, which is read with the basket anyway, so registration needs no
read per basket, and each key is checked against the table.

Embedded baskets lie inside the compressed tree record, so they are copied into the index.

Considered and not built:

- `mmap` of the index. It would save reading about 100 kB, but needs a checksum per column, and a truncated index would
  raise SIGBUS. It may be worth it for files with hundreds of clusters, whose indexes reach megabytes.

## Numbers

AMD EPYC VM shared with other jobs, one core, page cache warm.

| Step | Wide file | Narrow file |
| --- | --- | --- |
| Registration with uproot's parser | 490-870 ms | 27-30 ms |
| Registration with a valid stored index | 0.03 ms | 0.03 ms |
| `open_source`, `open_chunk` and `build_events`, in a tight loop | 0.05 ms | 0.07 ms |
| The same, with a dimuon read between repetitions | 0.31 ms (0.17 + 0.04 + 0.10) | |
| The same, with 20-50 ms of other reads between repetitions | 0.58 ms | 0.61 ms |

The tight loop is misleading: the cost grows tenfold when other work runs in between, presumably from CPU cache misses.
It does not depend on the number of branches.

## A parser for flat trees

Registration of a wide file was 98% uproot, which builds a dozen Python objects per branch. With it, registration plus
a first query lost to RDataFrame by 5x. `flat_tree.py` reads only the fields that the index needs, skips the rest by
their byte counts, and gives up on anything but plain numeric branches. Tests require its index to equal uproot's.

| Change | Before | After |
| --- | --- | --- |
| The parser: CPU time per wide file, five files | 329 to 699 ms | 50 to 56 ms, of which 13 ms hash the file |
| No import of numba's kernels in the scanner: start-up | 1.7 s | 0.66 s |

The second gain was lost again within minutes, to the import of one constant, so a test now guards it. The rest of
the start-up is awkward, uproot and the message types. A registration pays it twice, for listing and for describing.

## What failed

Delphes' `fBits` looks like a list of `uint32` to uproot, but a referenced object appends a process ID. The indexed path
reported the file as corrupt, which would have sent the chunk to every replica. It is now left to uproot, and reported as
an unsupported type.
