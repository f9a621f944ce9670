# Registration as short, repeatable steps

## Problem

Indexing a file of 1,000 branches takes about 0.8 s of one core, so a large data set on few nodes takes many minutes. The
transport fails a call on which no byte moves, a timeout long enough for the scan would hide a dead node for as long, and
any of the three levels can restart in the middle.

## Options

Only the last one was built; the first two were rejected on paper.

1. One call per site with a very long timeout. No progress, and a paused worker blocks it until that timeout.
2. A scan object in each sub-master, polled by the leader. It needs IDs, expiry and recovery on a second level.
3. The leader lists first, then sends batches of 16 files per scanner process, two batches in flight per site. The
   sub-master keeps no state, so any step can be repeated, and the batches give a progress count. While a step runs, its
   caller sends an empty probe every second: a silent node is noticed in about 10 s however long the step takes, and its
   files move to another server of the root.

Between client and leader the scan has an ID. Polling by resending the request was the first idea, but the leader could
not have told a late poll from a new registration after files had changed, and each poll would carry the whole file list.
A new leader does not know the ID, so the client starts again, which the stored indexes make cheap.

Scanners are subprocesses on pipes rather than a `ProcessPoolExecutor`: there, one crash breaks every pending task, and a
hung task cannot be killed alone. A thread in the scanner exits the process when its pipe closes.

## Measurements

Single runs, one site with two workers of two slots, warm page cache, on a 32-core VM with a load average of 30 to 50.

| Step | First | Again, from stored indexes | Verify |
| --- | --- | --- | --- |
| One narrow file, including the start of a scanner | 1.7 s | | |
| 48 narrow files of 40,000 events, including the start of the other scanners | 2.4 s | 0.044 s | 0.31 s |
| 16 wide files | 3.4 s | 0.040 s | 3.4 s |
| Looking up 20,000 literal names under one root | 0.72 s | | |

For narrow files the scanner's imports dominate, which is why an idle scanner stays for 15 s. With simulated file
services, the leader and six sub-masters together spend about 1 s on 20,400 files under 600 roots. That has not been
measured on 600 machines.

## Bytes in flight in the file service

The first version bounded only threads times request size. That misses the main case: replies that are already read and
wait for a slow link. The transport does not report the end of a send, so the reservation is tied to the lifetime of the
reply's buffer. It costs one copy of the compressed bytes.

## One query over new files

Registration and a first Q1 over 128 wide files took 1.55 s, against RDataFrame's 0.74 s. Seconds to register on 16 cores,
with each change added to those above it. The versions alternated, with other work on the machine's other cores.

| Change | Wide | Narrow |
| --- | --- | --- |
| Before | 1.12, 1.12, 1.19 | 0.72, 0.81, 0.88 |
| The fork server starts with the worker, and stays | 0.55, 0.63, 0.82 | 0.24, 0.19, 0.23 |
| One pass for the revision and the basket checksums, and one write of the index | 0.47, 0.52, 0.51 | 0.18, 0.17, 0.22 |
| Fewer calls in the flat parser: 24 to 17 ms per wide file | 0.43, 0.43, 0.47 | 0.19, 0.18, 0.17 |

Matching a branch's fixed parts with one regular expression each then took the parser from 17 to 14 ms. The stored indexes
have the same bytes as before. The first change moves 0.55 s of CPU time to the worker's start, and keeps 50 MB for good.
The roofline, reading and hashing 9.3 GB twice in 16 processes, is 0.11 s; most of the rest is Python per branch.

Two stalls of the first query were found on the way. Its seconds, in four alternating runs of prototypes:

| Change | First Q1 |
| --- | --- |
| Before | 0.38, 0.36, 0.36, 0.31 |
| A packet that waits for one of twelve serial forks takes an executor that has become idle | 0.31, 0.28, 0.36, 0.32 |
| Also: the daemon grows its descriptor table before it has threads | 0.33, 0.26, 0.23, 0.26 |

The event loop had paused twice for 20 to 30 ms while it created executors' sockets. In a process with threads, Linux waits
for an RCU grace period whenever it doubles that table. By itself the fix gained nothing (0.36 to 0.39 s against 0.37 to
0.43), because the query still waited for the last fork.

No gain: `mmap` instead of `pread` (0.12 s against 0.11), and reads of 128 KiB instead of 512 KiB. Not built: a scanner
without uproot and awkward, which would need its own parser of ROOT directories, and would make each scanner of RNTuple
files import them.
