# A slowly decoded batch was delivered again and again

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** A dict of a million lists never advanced, and slowed other users' queries.
- **Cause:** The sender timed out after 5 s of silence while the receiver was still decoding. Full garbage collections
  also held the GIL, for 1.3 s at 400,000 lists, so the site was taken for lost.
- **Fix:** A delivery above 1 MiB is answered through trailers, which keep the call alive until the receipt exists.
  Daemons defer full collections while their heap has over 3 million blocks.
- **Limit:** The trailers come from the receiver's event loop, so a call that holds the GIL for 5 s still times out a
  delivery. On an overloaded machine, one run had 8 such timeouts; its query completed, and others took at most 1.2 s.
- **Cost:** Old cyclic garbage can stay for 10 minutes. A heap that is still large then gets its pause.
- **Test:** `test_delivery_is_answered_with_trailers_while_it_is_decoded`,
  `test_full_garbage_collection_is_deferred_while_the_heap_is_large`
