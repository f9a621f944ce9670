# A slowly decoded batch was delivered again and again

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** A dict of a million lists never advanced, and slowed other users' queries.
- **Cause:** The sender timed out after 5 s of silence while the receiver was still decoding.
- **Fix:** A delivery above 1 MiB is answered through trailers, which keep the call alive until the receipt exists.
- **Test:** `test_delivery_is_answered_with_trailers_while_it_is_decoded`
