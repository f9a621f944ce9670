# A client timed out on a large result that a follower forwarded

- **Found by:** an independent model that tested the fix of `leader_unreachable_for_clients_keeps_term`.
- **Symptom:** A transfer of 85 s between the masters took 302 s, and one of 32 s failed with `reconnect_timeout=45`.
- **Cause:** The follower was silent until it had the whole response, and never cancelled the call of a client that had left.
- **Fix:** It sends empty trailers meanwhile, and cancels the call once one cannot be sent. Letting a repeated request join the
  running call was rejected: an equal request of another process would get a view from before it was sent.
- **Test:** `tests/unit/test_deferred_replies.py`
