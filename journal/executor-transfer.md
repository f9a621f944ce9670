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

## Memory of the typical query

[peak-memory.md](peak-memory.md) continues this section, and replaces its limit and its floor.

The target is a third of coffea's. The worker daemon held up to 1.9 GB. **Wrong guess:** that this was because merging
pauses while a credit waits. Packets end in bursts, and the daemon received all their 40 MB partials at once.

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Scanners are forked from one process, and end after 0.5 idle seconds | 780, 780, 794 MB | 48, 48, 56 MB | Scanners' memory at the query's peak; 16 slots on 8 cores, alternating |
| The same: registration of 128 small files | 2.11, 1.98, 2.08 s | 0.85, 0.78, 0.85 s | The same runs |
| One large transfer at a time per 16 slots | 3.54, 3.86, 3.38 GB | 2.71, 2.81 GB | `benchmarks.peers --sections typical`, all processes, 16 cores, alternating |
| The same: time of the query | 1.37, 1.46, 1.35 s | 1.42, 1.59 s | The same runs; the host was busy in the last |

The runs with the limit also had the longer minimum packets of cluster-overhead.md, and a third one passed its time limit.
In the two others, coffea took 8.5 and 8.3 s in 11.6 and 11.0 GB, so livehist used 23 and 26% of its memory. But coffea
has also needed only 6.9 GB, and against that figure the ratio is **40%**. With 13 files it is 46 to 49%.

The executors' 1.45 GB is near the floor of this design: each has the user's 20 MB, their exact sum of 40 MB, and 18 MB
of copied pages. What failed or was rejected:

- Two transfers at a time: the worker peaked at 700 MB, against 460 MB with one and 1,040 MB without a limit (one run each).
- A pool of receive buffers outside the heap: 960 MB with the limit and 1,250 MB without (one run each).
- `multiprocessing`'s fork server for scanners. It listens on a socket that an executor of the same account could reach.

## CPU time of a packet

On one core, a 40 MB partial takes 0.8 ms to encode, 9.7 ms to cross the socket, 0.8 ms to decode and 5.2 ms to merge
(medians of nine). One copy takes 3.3 ms. `vmsplice` cut the transfer to 6.8 ms, but 3 ms in a packet of 600 ms do not pay
for pages that must stay unchanged until they are read. Socket buffers of 64 KiB to 2 MiB were within 1 ms of each other.
A receive buffer of fresh memory costs [3 ms per MB](executor-start.md), so reusing the daemon's heap matters far more.
