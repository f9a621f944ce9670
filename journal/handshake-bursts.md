# Bursts of TLS handshakes

**Problem.** While a skim ran on 480 workers, all queries stalled for 4 to 13 s about every 10 s, and 383 combinations timed out in `LocateRoots`.
Each stall began one audit interval after the previous one ended, also without faults, when the leader only checks the new files.

**Wrong guesses:** that the leader connected to every worker (it calls the sub-masters), that commits waited for a lock or for the audits' threads, and that the emulator's delay of first packets was the cause.
The cluster's profile hid the cause, since it sampled only the holder of the GIL, which a handshake releases. The simulated skim had hidden it too: it ran without TLS.

**Cause.** A call has a connection to itself, and a pool keeps 32 idle ones per peer. So each round of 480 listings opened about 290 connections at once. While the leader's event loop did their handshakes,
the workers' `LocateRoots` piled up at the sub-masters, each of which took another new connection, and every new part waited for its answer. In a combination, each of 24 concurrent reads asked by itself
once the cached answer was 2 s old. With TLS, `benchmarks.simulated_skim` showed the same stalls, and 52% of the leader's samples were in `do_handshake`.

| Change | Effect |
| --- | --- |
| `RelayCall` and `LocateRoots` have their own pool, which opens two connections per peer at a time | Short calls reuse a few connections, and none takes an idle one from a batch. Handshakes fell to 5% of the leader's samples during a publication. |
| A worker's equal look-ups share one call, and a combination keeps its first answer | One call to the leader per combination |
| A writer uses the leader's last answer if the next takes over 0.5 s | A slow or lost leader no longer stops the copies. |
| A combination first reads one part of each writer | Its connections open in parallel, not 12 parts ahead. |
| After a commit, only the latest parts' trees are compared | That scan of all parts was 0.8% of the leader's time. |

They were measured only together. One run each, 64,000 parts, on six cores of a busy machine, with first packets between workers delayed by up to 1 s:

| | Gaps between views of 3 s or more | All saved; complete, s | Masters' CPU s until then; afterwards | Files | Trial after a later failover; slowest of the next, s |
| --- | --- | --- | --- | --- | --- |
| Faults, before | Ten, of 3.9 to 16.1 s | 124; 215 | 88; 79 | 62,614 | |
| Faults, after | The first view, at 3.1 s | 108; 183 | 43; 33 | 1,000 | |
| `--no-faults --part-bytes 3000000 --chunk-seconds 0.2`, before | Ten, of 3.3 to 10.8 s | 105; 125 | 60; 18 | 64,000 | 6.6; 2.2 |
| The same, after | None | 76; 86 | 25; 9 | 64,000 | 2.0; 0.3 |

The first row had 12 simulator processes and the others 30: with 12, the new version's workers exhausted their process's 20,000 descriptors.

On 480 real workers, in one run with the same faults and traffic, the periodic stalls were gone. The skim took 168 s instead of 273, and its publication 34 s instead of 76, with 1,000 files and no failed combination.
Trials beside it took 1.6 s in the median instead of 5.3. Two failovers with the skim stored stopped views for 2.9 and 3.0 s. **The failover during the skim still stopped them for 7.7 s.** That leader was saturated,
with about 7% of its samples in calls to derived stores. The likely wait is the loading of the skim's saved batches, which took two round trips each; that was not traced.

**Not built.**
- One listing call per site. It leaves the bursts of copies and combinations, which cannot share a reply, since one may take minutes.
- Several calls on one connection. That needs state and cancellation at the sub-masters, for the same effect.
- Limiting every pool. A failed handshake would fail waiting calls with other timeouts, and a client's long polls would start late.
- Incremental audits. One after a fault still lists all files: about 0.4 s of a thread for 64,000, at most every 6.4 s. A check after a commit still scans the saved names.

## The nine recomputed chunks

Four neighbors died at each site, and a part's second copy went to the writer's next neighbor. So 18 writers had only their remote copy left, each lost with a probability of 5%: a loss was likelier than not.
The second copy now goes to the opposite name of the site's ring, so any run of under half of its workers leaves one. A hash of each file's name was rejected: with more distinct sets of replicas, independent failures lose some file more often.

Reading the code showed two ways to give up a part that had a living copy. Neither fits that run, and both now have a test that failed before.

- A copy that a repair had made was forgotten if its node missed one listing. The leader now keeps each unrecorded copy until that node lists its files without it.
- A new leader recomputed a part at once if all recorded replicas lacked it, although its predecessor may have copied it to a node that had not attached yet. Files of earlier terms now wait for `unavailable_timeout` from the start of the term.

The second fix first waited for ever if no node attached at all, which simulator seed 2113019 found. The leader logs each lost part with the state of every copy.
