# Generating events

Each machine of a large test writes its own files, so writing has to be cheap, and two machines have to produce the same
bytes for a replica. Times are CPU seconds on one core of a shared AMD EPYC VM.

## Identical bytes

- numpy's and glibc's transcendental functions depend on the instruction set. Rounding to NanoAOD's 10 to 12 mantissa
  bits would make a difference rare, not impossible. The sampler therefore uses only +, -, *, / and sqrt: log-logistic
  and triangular distributions, and Z decays whose pt is solved from the mass and the directions with a Taylor series.
- uproot writes the time, a random UUID and the file's name. Files are built in memory, with a fixed time and a UUID
  derived from the seed.

## Speed

| File | Size | Time |
| --- | --- | --- |
| 40,000 events, 24 branches, `zstd` (level 5, the default) | 3.5 MB | 0.13 s, two thirds of it compression |
| The same with `zstd-fast` (level 1) | 3.9 MB | 0.05 s |
| 40,000 events, 1,000 branches, the first in a process | 73 MB | 3.3 s |
| Each further one | 73 MB | 0.70 s |
| 500,000 events, 24 branches | 43 MB | 1.6 s |

- uproot's `mktree` is quadratic in the number of branches. Copying a cached empty tree saves 2.6 s per wide file.
- Fillers of one kind repeat three distinct columns, and equal baskets are compressed once: 66 compressions instead of
  1,000. Reading a filler costs what reading any other column does, but a test cannot tell every filler from every other.
