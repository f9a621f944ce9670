# A template that forks before it is warm

**Problem.** A batch job took 2.85 s and 335 to 371 MiB to its first chunk, against targets of 1.5 s and 300 MiB. [Starting the template early](worker-pools.md) had left its own start as the critical path.

CPU seconds of a template's start, in one run on a loaded machine:

| Step | Before | Now, until the first fork |
| --- | --- | --- |
| numpy, numba and awkward | 0.51 | 0.51 |
| livehist's patches and modules, with uproot and hist | 0.50 | 0.56 |
| The first cached kernel | 0.46 | 0.09 |
| Sample analyses | 0.24 | Deferred |
| A full collection | 0.30 | Deferred |
| Huge pages | 0.06 to 0.25 | Deferred |

**Kernels.** The plan was to compile the readers' kernels to object code, as the output kernels are. They take arrays, allocate and raise, so each would have needed a new signature and wrapper.
But numba's cache already holds object code. What is slow is that its loader first imports and registers the whole compiler, which the code does not need. livehist's own kernels now skip that.

One kernel that calls `np.iinfo` still imports `numba.np.arraymath` when it is unpickled, and with it `scipy.linalg`: 0.12 s. Replacing that call gained nothing, because another kernel then did the same. Not kept.

**Warm-up.** The other three steps only make later executors start sooner. A pool worker and `run_local` now do them when they are idle. Doing them at a fixed time was rejected:
moving the heap into huge pages copies it, so a running executor would keep a second copy alive.

`python -m benchmarks.worker_start` on a quiet machine, six runs of each. The two changes were timed end to end only together.

| | Three cores, s | One core, s | MiB |
| --- | --- | --- | --- |
| b0e2cbc6, beside two other benchmarks | 2.5 to 4.1 | 3.2 to 5.3 | |
| 86277194, alternating with those | 1.7 to 3.0 | 2.9 to 3.7 | |
| fb2d734e and its successor, alone | 2.0 | 2.8 to 3.2 | 278 to 354; 340 or more in 11 of 12 runs |

**Both targets are missed.** What remains is imports: 1.2 s in the template, after 0.2 s of the command line's, and 1 s in the daemon, which adds to them on one core.
**Wrong guess:** that memory had fallen to 225 MiB. That figure is a proportional set size, and other programs had mapped the same libraries.

## coffea

A template for coffea took a further 4.6 s, of which 3.2 s were three kernels and a typed dict that `coffea.lumi_tools` compiles at its import. Library templates now use the executors' compilation cache, in the
account's cache directory: 0.05 s, and 55 MB less. The kernels behind `GenPart.children`, `distinctParent` and `distinctChildrenDeep` were compiled by each version of each analysis, on each worker. The template now
has them, which took such a first call from 1.69 to 0.03 s. An account without a writable home directory gains neither.

## A client's first large view

A new client machine compiles the reading kernels for 4.3 s, in the background from its first `connect`. It was left so. A wheel cannot carry the code, which depends on the installed llvmlite; code from the leader would
let a cluster run machine code on its clients; and a second decoder in numpy would have to be kept equal to the first.
