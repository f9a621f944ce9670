# Splitting chunks in place

**Problem.** Virtual machines that return free pages to their host take 2.4 to 3.6 ms per MB to touch them again, against 0.04 to
0.14 ms otherwise. One heavy chunk of combinatorics touched 1.9 GB. Smaller chunks for everyone slow a scan by 1.6x. A split
changes rounding and random streams, so `run_local` has to make the same ones, whatever each executor ran before.

## The trigger

A numpy memory handler, compiled with numba, calls Python only for arrays of 32 MiB or more. These options were compared by
reasoning; the counterexamples are tests.

| Rule | Why not |
| --- | --- |
| Limit the live bytes | A cached table counts only in a new executor. |
| Quarter the chunk, and exempt a size that is refused again | It splits in a new executor only, if just the last events load a table, or if a table has the size of an event array. |
| Remember constant arrays between chunks | A size can be constant in one chunk and depend on the events in the next. |
| Scale the threshold by the number of allocations, as a measure of fixed cost | Libraries allocate more at their first call. |

The chosen rule needs positive evidence: a probe on 1/64 of the events allocates less than half as much at the same call site.
Everything whose allocations depend on history (imports, cached functions, the reader, the fill cache) is recognized on the stack
and ignored. History only decides whether the probe runs first. The price is one probe per chunk for an analysis with a large
constant array.

Interrupting a call is only an optimization. A call that has threads or new files runs to its end and is then discarded, which
gives the same parts and leaves nothing to clean up. An analysis that fails on few events runs whole, so the parts' files are held
back until all have succeeded.

## Sizes

Six combinatorics queries with one heavy chunk each, on one core; single runs:

| Threshold; target per part, in MiB | CPU s | Peak MiB |
| --- | --- | --- |
| 32; 16 | 6.1 | 297 |
| 32; 8 (chosen) | 6.4 | 171 |
| 32; 4 | 6.1 | 105 |
| 16; 4 | 7.6 | 99 |
| 32; 2 | 8.4 | 90 |

4 MiB suits this analysis slightly better, but doubles the calls of one that has a single large array and a high fixed cost.

coffea processors are exempt instead of having a higher threshold. 100,000 events with 103 PDF weights already make an array of
82 MB, and quartering slows a processor by 2.5x. The design exempts only an explicit chunk size, so this goes further: a processor
that builds combinations gains nothing from parts. It is never probed either. One processor on four chunks, two of them heavy, had no
splits, and took 0.83 to 1.55 CPU s with the rule and 0.88 to 1.49 s without, in alternating runs on a busy machine.

## Gain

One worker's query mix, with only this change and a target of 16 MiB, in single runs: from 11.1 to 8.5 CPU s, of which
combinatorics from 5.3 to 1.9 s and the kernel from 4.9 to 1.5 s. The results were equal. With 8 MiB and the
changes to start-up, three alternating runs took 9.5, 9.4 and 8.8 s against 11.3, 11.9 and 13.9 s at 0b0f531, and 7.5 to 8.2 s for a
bare loop over whole chunks.

At the pace of open traffic, zeroing pages still takes 17% of the time, since the host reclaims each heap between queries. A
reserve that the daemon releases for each run was estimated to lose as much as it saves, and was not built.
