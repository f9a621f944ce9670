# Fast paths for NanoEvents code

## Problem

The first fast paths (awkward-fast-paths.md) declined 257 of the 340 ufunc calls of the Analysis Grand Challenge (AGC),
because every NanoEvents column has a `__doc__` parameter. Adding three jets took 40% of a chunk, and assigning one field
of `events` built virtual arrays for all 1,500 branches.

## Design

- One broadcasting step for lists, indexes and missing values calls awkward's own actions. It therefore serves ufuncs,
  `zip`, `where`, `mask`, `broadcast_arrays`, field assignment and vector's formulas. Any other node takes awkward's step,
  which recurses into ours again, so a union of leptons costs one slow level.
- The fields of a selection share its `Index` objects. Indexes derived from them (packed ranges, compositions, valid
  positions) are cached on the `Index`, but only if a fast path created it. Gathered values are never cached: a numpy view
  can modify their source.
- In combinations each particle occurs many times. A vector formula is evaluated once per distinct particle.
- Field assignment keeps `events` lazy, and `HLT` and `L1` are built one field at a time.

## Each part's own gain

Median CPU ms of five alternating runs, columns in memory, on a busy VM. Differences under 10% are noise. Each of the last
six columns omits one part. "Mixed" is like the analysis in tests/unit/test_fast_nanoevents.py. Lazy `HLT` is in every column.

| Analysis | none | all | vector formulas | distinct particles | index cache | slices | ufunc entry | array construction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| AGC, 100,000 events | 1,151 | 610 | **765** | **733** | **690** | **691** | 611 | 600 |
| Mixed, 20,000 events | 845 | 399 | **567** | 435 | **473** | 422 | 393 | 415 |

Omitting the entry points of field assignment, or of `fill_none` and `is_none`, was also within the noise, since the shared
step does most of the work. Per call on 40 events, in µs, stock against patched: `jets.pt > 3` 345 and 84; a list mask 749 and
147; `with_field` 2,721 and 231; a sum of two optional jets 9,573 and 3,337; `ak.num` 110 and 20.

## The analysis that was not tuned to

WrCoffea ran at 1.14x coffea on Dask (1.11 to 1.32) with the fast paths frozen. The cause was not awkward: importing
`coffea.lumi_tools` compiles numba functions for 4.8 s, in every executor of every query. AGC likewise paid 0.6 s for
`matplotlib.pyplot`. Templates now preload both when an analysis imports them, which gave 1.41x. Of what remains, 40% is
correctionlib's evaluation and 26% its parsing of JSON, once per executor. Parsed corrections that outlive a query are the next gain.

AGC's remaining profile is flat: reading 20%, gathers 10%, the builtin `sum` over a numpy mask 10%, random numbers 6%.

## Additions from the corpus

| Change | Gain |
| --- | --- |
| `ak.flatten(axis=None)`, 9% of BTVNanoCommissioning on small chunks | 128 to 25 µs for 900 lists |
| `ak.cartesian` accepts unions, as from concatenated leptons | It replaces a fallback that took 8% of PocketCoffea. Not timed afterwards. |
| Deleting the fast `ak.Array` constructor | Not done: it takes 3 instead of 16 µs, and 1% of BTV's and WrCoffea's time. |

Fast `is_none`, `ones_like` and `where` for further layouts would each gain at most 3% of one analysis, and were not built.

## Wrong guesses

- awkward's types depend on layouts: `pad_none` of a `ListArray` can omit the option type. The fast paths keep awkward's
  list classes, so packing a selection eagerly was rejected.
- awkward 2.16 returns wrong values, or raises, for some slices with missing indexes. Equality is the contract, so those
  inputs are left to it. The differential test found them.
- Strong references between cached indexes formed cycles, which only the garbage collector frees. The keys are weak.
- uproot grows its basket tables tenfold. With 100 baskets the tree record had 30 MB and took 4.7 s to open, which
  penalized coffea on every chunk. The generator now sizes the tables for the basket count.
- A differential test passes trivially on a version that is not in `TESTED_VERSIONS`. Add the version first, and also run
  tests/cluster/test_coffea.py: only it found that awkward 2.14 needs per-array attributes for numba.
