# Query profiles

## Problem

A slow query showed its slot time, but not the line that spent it. The profile must be on in every query, cost under 2%,
and work in an executor that is sandboxed and runs arbitrary code.

## Options

| Sampler | Obstacle |
| --- | --- |
| py-spy, austin | They read another process's memory, which needs ptrace permission, and a process per executor. |
| cProfile, `sys.setprofile`, pyinstrument | A hook on every call, in libraries that make millions of small calls. None knows branches. |
| `SIGPROF` | It interrupts the analysis's system calls, and takes a timer that the analysis may use. |
| A thread that calls `sys._current_frames` | It waits for the GIL. This was chosen; the others were not measured. |

A sample that a long call has delayed gets that whole delay as its weight, up to the CPU time that has passed, so a
suspension does not count. The thread blocks all signals, and disables the garbage collector while it takes the frames,
because Python before 3.11.9 can otherwise deadlock.

## Overhead

`benchmarks/iteration.py DIRECTORY --profiler` alternates 30 ms of awkward and numpy calls with and without sampling, on one core of a
loaded virtual machine. These are the medians of the process's CPU time in three runs. Without any profiler, the same ratio is 0.3% off.

| First interval | Overhead |
| --- | --- |
| 10 ms, including the start of the thread in each pair | 4.6, 5.2, 5.7% |
| 25 ms, over an executor's first 0.6 s | 0.5, 0.8, 1.1% |

A sample costs about 0.3 ms. The interval grows to 100 ms over an executor's first 10 s, so longer queries pay less.
