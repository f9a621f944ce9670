# Reading a file as ROOT does

## Problem

The reader's tests compared it with uproot, so faults that both share went unseen. Files written and read by ROOT
(`tests/root_files/write_files.py`) and two public files showed that uproot 5.7:

- loses the range of `Float16_t` and `Double32_t` in arrays and in unsplit objects;
- takes the entry sizes of `kGenerateOffsetMap` for positions;
- returns an RNTuple field with the type of its column;
- reads a memberwise `vector` of simple objects item by item (`jetLink` in ATLAS PHYSLITE: keys 2, 4, 6 for indexes);
- reads the 6-byte `fBits` of referenced objects as 4-byte numbers whenever a basket's size allows it (Delphes);
- takes the first member of an unsplit object for a byte count if bit 30 is set.

The `jetLink` and `fBits` faults were not suspected. They appeared because reading only the selected entries of a basket
made the wrong values differ from uproot's wrong values.

## Options

| Option | Outcome |
| --- | --- |
| Pass corrected interpretations to `TBranch.array` | Not built. Offset maps, embedded baskets and baskets in other files are handled below the interpretation, so each would be fixed twice: there and in the indexed path. |
| A deserializer of our own, driven by the streamers | Not built. It would avoid uproot's parse of the tree, but pointers and custom streamers would still need uproot, so there would be two. |
| Index the baskets of every branch, and give uproot only the bytes of the selected entries | Chosen. Locating, verifying, prefetching and delimiting entries is written once. |

Packed floats are a stored dtype plus a `Conversion`. A split object is a record of its members' columns. Baskets in
another file have offsets above 2^48, so the planner and the file service pass them on unchanged.

An old index cannot tell that its tree has an alias or that a float column is a `double` field. So `FileIndex` has an
interpretation version, and every older index is rebuilt. The stored identity of the file stays valid.

## Cost

CPU time in ms of three alternating runs, on a busy 32-core machine with the files in the page cache.

| Operation | Before | After |
| --- | --- | --- |
| Index `nano_dy.root` | 40, 21, 32 | 33, 21, 43 |
| 200 reads of its `Jet_pt` | 42, 26, 32 | 45, 29, 51 |
| Index `PHYSLITE_example.root` | 2058, 1502, 1626 | 1763, 1422, 1687 |
| 200 reads of its nested vector `NumTrkPt500` | 382, 299, 403 | 225, 154, 170 |

Only the last difference exceeds the spread between runs. Memberwise vectors, and unsplit objects with a base class, are
parsed one object at a time in Python; their rate was not measured.

## All of scikit-hep-testdata

The first 2,000 entries of every branch of 403 trees in 225 files were compared between 2d79583 and the current reader, and
the differences with `TTreeFormula` in ROOT 6.38. No tree or branch became unreadable.

| Difference | Branches | ROOT |
| --- | --- | --- |
| `Float16_t` and `Double32_t` | 61 | Equal. Two arrays were checked through `SetBranchAddress`, since the formula reads one item. |
| `fBits` in Delphes files | 10 | Equal, except for `kMustCleanup`, which ROOT sets in memory on a referenced object |
| RNTuple `char` is `int8`, not `uint8` | 41 | The declared type, checked for one field |
| Aliases, newly exposed | 68 | ROOT crashed on most. One was wrong, as was its branch in both versions. |

That one was the cross section in CMS's `GenRunInfoProduct`: -4.4e-174 for 0.0005765. uproot reads a simple object as a numpy
record, and takes all surplus bytes for leading headers. A nested member or a second base class has its header after a value.
Such objects are now parsed one at a time; those with only leading headers, like `LorentzVector`, keep the fast path.

A comparison of two versions cannot find a fault that both have. So 18 generated classes were written in 8 layouts each. That
found one more: uproot reads one item of an array of objects. Of the 144 trees, 108 now equal ROOT and 36 have a refused branch.
A formula for every numeric member of the TTrees gave 47,081 equal, 3,414 without a valid formula and 530 different. The
sampled differences came from the formula (repeated branch names, collection sizes, three levels of lists), except that a
`TMatrixTSym` has only its stored triangle. ROOT crashed or timed out on parts of four files.
