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
- **Still open:** The script failed again after the third fix, and in three of three runs on a lightly loaded machine. The logs show that its
  6 to 9 timeouts are not deliveries, but `GetShard` calls of two attempts at a round. The earlier failures were probably these too, and were
  put down to load without reading the logs. A fetch's timeout (5.5 s) follows from the size, and splitting a million objects evidently takes longer.
  The query then completes with the right result, and the other user's took at most 1.7 s. Not yet tried: answering with trailers while
  the split runs, which must still let a round drop a slow worker. `tests/unit/test_open_round_bugs.py` has the expected failure.
- **Cost:** Old cyclic garbage can stay for 10 minutes. A heap that is still large then gets its pause.
- **Test:** `test_delivery_is_answered_with_trailers_while_it_is_decoded`,
  `test_worker_waits_for_a_stalled_decoder_only_while_it_is_attached_there`,
  `test_full_garbage_collection_is_deferred_while_the_heap_is_large`, `tests/unit/test_stalled_parent.py`
