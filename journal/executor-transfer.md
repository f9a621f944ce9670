# Moving a partial from an executor to its daemon

A packet of the typical query returns 20 to 40 MB. The plan was one copy: the executor writes a sealed memfd and the
daemon maps it. A prototype showed that page handling costs more than copying.

CPU time to move 40 MB and read it once, both ends in one process, seven runs on an AMD EPYC virtual machine with
transparent huge pages in `madvise` mode and none for shared memory (the usual defaults):

| Option | Copies | Time |
| --- | --- | --- |
| New memfd, mapped privately, only read | 1 | 57 to 62 ms |
| The same, then merged into, as a job's first partial is | 2 | 97 to 100 ms |
| Reused memfd, `pread` into a numpy buffer | 2 | 31 to 35 ms; 208 ms the first time |
| Unix stream socket into a numpy buffer | 2 | 30 to 37 ms |

A new memfd allocates, maps and frees 10,000 small pages, whereas numpy's buffer has 20 huge ones. Mapping a reused
memfd directly was not tried: it cannot be sealed, so an executor could change a partial after its validation.

The socket was chosen. It ties with the reused memfd, and an idle executor holds no buffer. The daemon receives
payloads over 1 MiB in a thread. A whole packet with a 20 MB array takes 14 to 19 ms.

An empty packet takes 0.45 ms (0.39 at best, on a loaded machine) against a goal of 0.3 ms. That includes 0.11 ms for
the chunk itself, and opening and identifying the file. Files are reopened for each packet on purpose, so that a
replaced or deleted file is noticed. The lease deadline and the running chunk's position are in a shared page, so they
cost no messages, and the position survives a crash.

## Sixteen slots

The figures above are for one executor. With 16 slots, the typical query over 128 files used 7 s of executor CPU but 17 s
of slot time, and the worker daemon used another 3 s of CPU and up to 1.9 GB.

| Change | Before | After | Runs |
| --- | --- | --- | --- |
| One malloc arena and no `mmap` in daemons, trimmed every 10 s | 2.39 s (2.39 to 2.66) | 1.91 s (1.67 to 2.20) | 3, alternating, on a quiet machine |
| One blocking `recv` with `MSG_WAITALL`, instead of taking the GIL after each megabyte | 2.01 s | 1.81 s | Median of 4, not alternating |
| Minimum packet duration of 30 ms per megabyte of result instead of 10 ms | 1.81 s | 1.38 s | The same; without the previous change, 2.01 and 1.57 s |

What failed:

- The single arena was meant to save memory too. With 8 slots the worker's peak fell from 708 to 504 MB, but with 16 the
  peak of all processes stayed at 4.9 GB.
- Limiting the worker to three concurrent merges: 1.36 against 1.38 s, and no less memory.
- Packing and unpacking a partial's arrays in four threads: 46 and 26 ms against 30 and 18 ms in one, on a busy machine.
- With 8 slots on a busy machine, the longer packets showed no gain, and were almost dropped.
- For small results, neither a minimum packet of 50 ms instead of 20 ms nor one report per event loop iteration changed
  the times of Q1 and Q5 beyond the noise of that machine.

The memory target, a third of coffea's, is missed. Every packet still creates a 40 MB partial in the daemon, and merging
pauses while a credit waits for running merges. Accumulating in the executor across packets would remove both costs, but
a packet's result must stay separable until its chunks are claimed, so that needs a protocol change.
