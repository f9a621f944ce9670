# Baskets, pages and row groups that are larger than a chunk

## Problem

uproot writes one basket per call of `extend`, and pyarrow a million rows per group. Each chunk read, hashed and decoded the
whole block, so the cost was quadratic: 125 s for 20 million events, against 2.5 s for uproot.

## Options

| Option | Result |
| --- | --- |
| Keep 64 MiB of decompressed baskets (commit 2d79583) | Larger baskets did not fit. Even a hit read, hashed, copied and byte-swapped the whole basket. |
| Make such a cluster one chunk | Not built: it ignores `chunk_size`, and the analysis's temporary arrays grow with the basket. |
| **Keep the latest decoded span of each stream, and copy each chunk's slice** | 1.0 s on two workers, against 1.8 s for uproot on one core |

A block that extends beyond a chunk by more than an eighth of the chunk is a run of its own. Neighbouring chunks then name the
same run, even where baskets are not aligned to clusters. The planner omits runs that are already decoded.

Each executor that gets a chunk of the span still decodes all of it, and halving a chunk does not reduce that memory.
