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
