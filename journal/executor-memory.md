# Allocator, garbage collector and start-up of executors

awkward code allocates and frees many arrays of 0.1 to 10 MB. Stock glibc returns them to the kernel, and then pays a
page fault per 4 KiB. `python -m benchmarks.executors` alternates four pools, seven runs each. The table has the median
milliseconds per chunk from two invocations, at load averages of about 10 and 40 on 32 cores. Single runs varied by up
to a factor of 3.

| Setting | Light, wide | Typical, wide | Q6, narrow |
| --- | --- | --- | --- |
| Stock glibc | 31.9, 28.7 | 93, 72 | 177, 162 |
| Huge pages only (`hugetlb=1`) | 30.9, 23.0 | 105, 50 | 191, 130 |
| No trimming only (trim and mmap thresholds of 1 GiB) | 28.6, 23.9 | 72, 61 | 157, 121 |
| Both (chosen) | 28.6, 23.4 | 79, 66 | 137, 116 |

Not trimming saved 10 to 25% in every column. Huge pages alone were inconsistent. On top of not trimming they helped
Q6 and cost the typical query about as much, both within the noise; the case for them is weak, and needs a quiet
machine. [Trimming idle executors](executor-start.md) bounds the cost in memory.

Raising the garbage collector's first threshold from 700 to 50,000 had no measurable effect on the light query (medians
of 21.9 ms raised and 17.1 ms stock, with ranges of 15 to 30 and 14 to 27). The template's heap is frozen before the
fork in both cases. Each chunk ends with a young collection, so that reference cycles do not hold its columns.

## Start-up

- An executor has 22 MB of private memory after two light chunks. Its first chunk takes 80 ms against 26 ms, with about
  4,400 page faults, mostly copies of the template's pages.
- The template took 6.6 s to start in an environment without bytecode files, and 1.8 s with them.
- coffea is imported into the template only when an analysis needs it. The first version decided that from every file
  of a shipped package, so one unrelated file made plain awkward queries wait for the import. It now follows only the
  imports that the analysis can reach.
- In a profile of 25 new executors, page faults took 33% of the CPU time (copy-on-write 17%, zeroing huge pages 6%) and
  `fork` 15%. executor-start.md has the changes that followed.
