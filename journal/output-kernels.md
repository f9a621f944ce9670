# Loading the output kernels without numba

## Problem

Every daemon merges partials, and a `LocalCluster` starts dozens of daemons. With `numba.njit(cache=True)` (commit
e0664af), `warm_up` took 3.9 s on a cache hit. Importing numba took only 0.9 s of that. Loading the first cached function
initializes numba's compiler and extensions, which imported scipy, vector and awkward. Daemons must not import awkward.

## Options

| Option | First start on a machine | Later starts | Peak memory of the process |
| --- | --- | --- | --- |
| `njit(cache=True)` | 6.0 to 7.5 s in each process that misses the cache | 3.9 to 4.0 s | 236 MB |
| **numba in a child process; object code loaded with llvmlite and called through ctypes** | 6.5 s, once, under a file lock | 0.15 s | 93 MB |

The times are single runs on a busy VM, with the writing of Python bytecode disabled, which slows imports. The first
memory figure is from compiling one trivial function. Hiding awkward, scipy and vector from the compiler process cut the
first start from 10.2 s to 6.5 s.

The cost is that kernels take raw pointers and can neither allocate nor raise. The first attempt still referred to 13
functions of Python and numba, from the exception path of numba's C wrappers. Giving the inner functions internal linkage
and optimizing again removes that path. The compiler now fails if any such reference remains.

## A new client

A newly installed client compiled every kernel at its first large view, in about 10 s of CPU on a busy machine. The four that
read a view became a group of their own (5.8 s), which a background process compiled from the first `connect` on. A first query still waited 4.3 s for it.

| Option | Verdict |
| --- | --- |
| Object code in the wheel | Not built. The build would need numba, the wheel would be per platform, and an editable installation would still compile. |
| Object code from the leader | Not built. A client would run machine code from the network, and may have another CPU. |
| **The same three operations in numpy, until the cache has the kernels** | Built. Decoding 22 MB into a `Hist` takes 0.08 s of CPU instead of 0.04 to 0.06 s. |

The compiler now starts at the first view that needs a kernel, so a client with small results never runs it. Daemons and executors still wait for their kernels.
With the numpy versions forced on, all tests of `outputs` pass except three that assert a float32 term or a heap size.
