# Sums that stay in executors

**Problem.** A worker's daemon could not keep many slots busy. With 256 slots and chunks of 0.25 s they were 43% busy, and with 64 slots and a
20 MB result per second 56% (42% at 0.1.0). Each run cost the daemon's loop 2.5 ms, and handed over a whole partial, during which its slot waited.

All figures are from the sleeping analysis of the limit script, on five cores of a machine with a load of 7 to 35, and are single runs unless a range is given.

## Large partials

An executor can add its runs up itself, but three things must not suffer: a claim must be made when the run ends, a lost claim must not cost other chunks,
and a flush must get the sum at any time. The last one decides the design, since an executor is usually in the middle of user code, or stopped.

| Option | Verdict |
| --- | --- |
| Longer runs only | Claims and views wait for the run, and a duplicate wastes more. It is what 0.1.0 did, up to 4 s. |
| Hand the sum over between chunks, on request | Not built: a flush would wait for the longest call, and forever for a suspended run. |
| A thread in the executor answers the request | Not built: a kernel that holds the GIL blocks it, a suspended executor would have to run, and the guards treat threads as the analysis's. |
| Publish the sum in a shared memory file after each run | Not built: it is a copy per run again, and [slower than the socket](executor-transfer.md). |
| Add without waiting for the claim | Not built: one lost race at a query's end would repeat 16 runs. |
| **The executor reports the addresses of its encoded sum, and the daemon reads them with `process_vm_readv`** | Chosen. One copy, no cooperation, and the daemon validates its own copy as before. |

The daemon tells an executor, between two runs, which partials to add. Its memory is therefore constant whenever it may be read, and no lock is shared with it.
A read is probed once per executor, at the address 0: a permitted one fails with `EFAULT`.

| 64 slots, 20 MB | Busy slots | Daemon's CPU per chunk |
| --- | --- | --- |
| Before | 56% | 40 ms |
| Held sums alone | 92% | 22 ms |
| With the changes below, three runs | 85 to 92% | 19 to 20 ms |

On a quiet machine, three alternating runs gave 41 to 48% before and 82 to 86% after. We had blamed our five cores for such figures, wrongly: during a flush, the threads of about nine fetches and their merges
delayed the event loop, and with it every run's start. With a limit of their own, a quarter of the former, the slots were **90, 90 and 93%** busy. Runs of 2 s on top of that gave 81, 93 and 96%, and were not kept.

Most of the gain is that no slot waits for a transfer. The number of transfers only halved here, from 2,044 to 950: the one worker is sampled every
3.5 s, and each executor then has a sum and the previous run's partial, whose claim was confirmed only after the next run had begun. A worker of a large cluster is flushed every 8 s or more.
Of the daemon's remaining time, a third adds segments, half of that in copying the first addend.

With 300 small histograms per chunk under 20 keys, the daemon's time per chunk fell from 11.9 to 8.6 ms; the slots were 92 to 93% busy either way.

**What it costs.** A flush must first fetch up to two sums per slot. With 64 slots and 20 MB, in one run each, `stop()` took 2.6 s instead of 0.8 s, and the gaps between views were
2.1 to 3.9 s instead of 1.3 to 3.6 s. An executor holds up to three sums instead of one. If it is killed, up to 17 finished runs are repeated; the job then stops holding sums on that worker, which
bounds the loss where memory is short or the analysis crashes.

**No gain.** Sums are fetched as soon as the job's queue is empty, so that this overlaps with the last runs. A queue also runs empty between packets, so we tried waiting until the
sub-master had seen the empty queue and sent nothing: 139 fetches against 140, for 416 runs. Not kept.

## Many short runs

**Wrong guess:** that the hand-over mattered here too. Decoding and adding a small partial was 4% of the daemon's time, so those still use the socket.

| Change, each added to the previous | Busy of 256 slots | Daemon's CPU per chunk |
| --- | --- | --- |
| Before | 41, 43% | 2.5 ms |
| A run's start visits no other run; a directive renews the executors' leases only in steps of 50 ms; the scan reads each template's children once instead of once per executor, skips idle executors, and takes at most 3% of a core | 53% | 1.7 ms |
| A run lasts at least 3 ms per slot of its worker | 93, 93% | 0.9 ms |
| Memory is checked as often as the cores, not the slots, can fill it | 93, 96% | 0.7 to 0.8 ms |

On the quiet machine, the slots went from 36 to 44% to **95 to 97%**. After the first step the profile was flat, with no function above a sixth, so a run was not going to cost the 0.7 ms that 1,024 runs per second would need. Longer runs do delay a claim, by up to
0.5 s at 256 slots; up to 83 slots, nothing changes. Trials are not delayed, since they suspend runs, and their own runs shrink with their queue.

**Tests.** tests/simulation/test_held_sums.py, tests/unit/worker/test_held_sums.py and tests/cluster/test_held_sums.py.
