# A client stayed with a follower that could no longer forward its requests

- **Found by:** an independent model that tested the fix of `leader_unreachable_for_clients_keeps_term`.
- **Symptom:** Once the forwarding follower was partitioned, the client was never served, although the other one could forward.
- **Cause:** The client changed to a forwarding master only if it could not reach its present one.
- **Fix:** It also changes if its last call there has failed.
- **Limit:** A silently dropped route, or a paused follower, delays that client's views by about 15 s.
- **Test:** `test_call_leaves_a_master_that_cannot_forward_it_for_one_that_can`
