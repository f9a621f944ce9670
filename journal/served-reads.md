# Reads between workers: order, number and cost

## Problem

Open traffic collapsed behind [one slow holder](slow-holders.md). Its reads had no order once they had begun, 540 of its 700 calls were checks of cached files, and
a scan's bytes passed through both daemons. Figures are from a shared 32-core Xeon VM at a load of 15 to 45, with TLS on loopback. Equal runs differ by 15%.

## Order

A read now carries its job's priority on the calling worker.

| Option | Verdict |
| --- | --- |
| Turns by job, with 512 MiB in flight | The previous design. Hundreds of sends shared the core, so the turns ordered nothing. |
| The least served job first | In the scheduler's virtual model, each new long query got as much service as a scan had had, which starved the scan for 20 to 40 s. |
| Stride scheduling | Not built. A debt that was charged at a very low priority outlasts a rise of that priority. |
| **A lottery among waiting jobs, weighted by priority; 8 active reads** | It has no state. In virtual time, 16 reads of a trial start within 0.3 s behind 4,000 others. |

A read stops counting as active after 2 s, or one paused receiver would block a root. A waiting read used to fail after 20 s, which a low priority would now reach. It is
deferred instead, and fails only if no read has started for 20 s. That also drops the reads of a caller that has gone.

At the reader, two calls and six prefetches were shared by all jobs, so a trial waited there too. A priority queue would not help, since a long job's calls hold their permits while they wait
at the holder. The limits now apply to each root and priority class. For the same reason, jobs share a running fetch only within a class: in the model, a trial had waited 25 s for a long job's fetch.

## Fewer calls

One `CheckStamps` call per job and root compares the stamps of up to 64 files that the reader has recently needed. The holder remembers the stamp of each file's last read, and needs only a `stat`.
Any other outcome leads to the old check, which opens the file and names the fault.

| The holder's CPU ms per file, for 100 cached files; two alternating runs | Before | After |
| --- | --- | --- |
| A rerun with three columns | 0.65, 0.65 | 0.11, 0.09 |

A root is slow for 60 s after a read has taken 0.5 s more than its bytes at 50 MB/s. Chunks of up to 8 MiB from it are then cached at their first read, whatever the size of their job.
That spares at most the second of two transfers, and was tested only as a unit.

## Referrals

With the changes above and the scheduler's stable readers, traffic on 60 workers no longer collapsed behind a holder with 15% of a core: all 267 queries completed, against 169 of 270. These changes were not measured separately there.
Queries that arrived while the caches were cold still took 30 to 58 s. In their first 60 s, each of the holder's chunks ran on 1.85 workers, weighted by its events.

In commit ad732007, the holder remembered who had received each block range, and answered a caller that found it slow with that worker's address. The caller verified the blocks' checksums, and returned to the holder
for what was missing.

| Test, one run each | Without referrals | With them |
| --- | --- | --- |
| One machine, with the holder's disk at 8 MB/s and four busy loops on its core: MB sent. Its own executors' reads dominated the times. | 132 | 110 |
| The 60 workers: queries that arrived in the first 30 s | 8 to 58 s | 23 to 76 s |
| The same: calls on the holder's files in those 30 s | 228 | 114 |

**It showed no gain on the cluster, and was reverted.** That run also had a change of the scheduler, and lost another machine after 40 s, so it does not prove a loss. The holder's bytes were not recorded.
A referral still waits in the holder's queue, and in the first 30 s only a fifth of the transfers were repetitions. The first copy of each file takes those 30 s in any case.

## Bytes through reader processes

[The earlier design](read-path.md#other-nodes) kept these bytes in the daemon, since a reader process would need the node's key.

| Option | Verdict |
| --- | --- |
| Reader processes keep connections and a protocol of their own | Not built. Order, revocation of pool workers, the column cache and index builds would each need calls back to the daemon. |
| **The daemons exchange the frames, and lend the socket and the payload's single-use key** | Chosen. The order and all checks stay where they were. |
| Kernel TLS with `sendfile` | The kernel lacks it. |

| CPU ms per MB, `benchmarks.scan_rates --sources node` | Receiving daemon | Its readers | Serving daemon | Its readers | Sum |
| --- | --- | --- | --- | --- | --- |
| Threads of the daemons; two runs | 0.75, 0.77 | | 1.03, 1.04 | | 1.8 |
| Reader processes, with `pwrite` into the executor's buffer; two runs | 0.20, 0.21 | 0.76, 0.84 | 0.12, 0.12 | 0.96, 0.99 | 2.1 |
| **Decrypted into a mapping that the reader keeps; records of 1 MiB; kept channels**; one run | 0.20 | 0.56 | 0.12 | 0.91 | 1.8 |

On an idle AMD EPYC VM, three alternating runs gave sums of 3.01 to 3.11 before and 2.97 to 3.33 after, and shares of 24 to 29% and 5.6 to 5.9%.
**The daemon's share falls to a quarter, but the sum is unchanged.** I had expected records that stay in the CPU's cache to lower it. In a sending reader, the copy from the page cache has 23%, AES-GCM 12%, the
kernel's TCP about 30% and Python 18%. Encrypting from a mapping of the file could save the first; it was not built, since a truncated file would kill a process that serves other reads too.

A sub-master first started its readers' fork server at the first such read, which added 0.3 s to a first query. It now starts at the first request for an index. A scan of 100 small files from a sub-master then took
1.06 to 1.32 s against 1.09 to 1.21 before, and its cached rerun 0.55 to 0.59 s against 0.58 to 0.61 (four alternating runs).

A sending reader has the daemon's CPU priority. On the slow holder, niced processes got almost nothing.

Bytes for a column cache still pass through the daemons, as a URL's do: the cache is theirs.

## The cost of a small request

A holder takes about 0.6 ms for a request and 1.3 ms per MB, with a flat profile.

| Change | The holder's ms for 0.36 MB; the caller's | Decision |
| --- | --- | --- |
| Before; five runs | 1.21 to 1.53; 0.58 to 0.69 | |
| Payloads of up to 1.25 MiB are encrypted and sent on the event loop; two runs | 1.20, 1.22; 0.72, 0.88 | Dropped. The caller's loop then reads, and copies, the first bytes itself. |
| All blocks are read into one buffer; two runs | 1.08, 1.10; 0.52, 0.68 | Kept. For 1 MB it gains nothing. |

On the cluster's machines, the tunnel and interrupts cost several times as much as the daemon, so fewer bytes and calls matter more than these.
