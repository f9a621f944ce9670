# A slowly decoded batch was delivered again and again

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** A dict of a million lists never advanced, and slowed other users' queries.
- **Cause:** The sender timed out after 5 s of silence while the receiver was still decoding. Full garbage collections
  also held the GIL, for 1.3 s at 400,000 lists, so the site was taken for lost.
- **Fix:** A delivery above 1 MiB is answered through trailers, which keep the call alive until the receipt exists.
  Daemons defer full collections while their heap has over 3 million blocks.
- **Second fix:** On an overloaded machine, one run still had 8 timeouts. The trailers come from the receiver's event loop,
  and single calls on this 75 MB partial hold the GIL for 1 to 2 s of CPU time, in threads of low priority. The timeout now
  grows by 1 s per 2 MB. TCP's keep-alive still detects a lost peer, and a sender gives up on a former parent as before.
- **Third fix:** At a load average of 100 on 32 cores, 8 deliveries still timed out. No fixed timeout can cover a starved
  thread that holds the GIL, at either end. Such a stall also stops the parent's directives, so a delivery's timeout now starts
  again unless they have been arriving. Trailers cover every delivery that needs a thread: above 64 KiB instead of 1 MiB.
  No timeout at all was rejected: a proxy can lose one connection while the others work.
- **Fourth fix:** The script still failed, also on a lightly loaded machine. Its 6 to 9 timeouts were not deliveries, but `GetShard` calls of
  two attempts at a round. The earlier failures were probably these too, and were put down to load without reading the logs.
  A fetch's timeout (5.5 s) followed from the bytes alone. Splitting took 45 µs of CPU time per list, 28 µs per small array and 32 µs per
  histogram whose bundles differ, against 0.1 µs per number in a table; summing took 43 to 58 µs. Workers now report their dict entries, and the
  timeout adds eight times 50 µs for each, the same margin as for bytes.
  A round processes a member's entries three times in sequence, so up to six such partials are now delivered directly, as in the script.
- **Rejected:** Trailers while the split runs. They come from the event loop, so a round would wait without limit for a worker whose
  low-priority threads are starved, and the other members' partials would stay frozen.
- **Cost:** Old cyclic garbage can stay for 10 minutes. A heap that is still large then gets its pause.
  A round of 300,000 entries per member waits 2 minutes for a slow worker. A dead, paused or unreachable one costs 3 to 5 s, as before.
- **Test:** `test_delivery_is_answered_with_trailers_while_it_is_decoded`,
  `test_worker_waits_for_a_stalled_decoder_only_while_it_is_attached_there`,
  `test_full_garbage_collection_is_deferred_while_the_heap_is_large`, `tests/unit/test_stalled_parent.py`,
  `tests/unit/test_round_timeouts.py`
