# A client stayed with a follower that could no longer forward its requests

- **Found by:** an independent model that tested the fix of `leader_unreachable_for_clients_keeps_term`.
- **Symptom:** Once the forwarding follower was partitioned, the client was never served, although the other one could forward.
- **Cause:** The client changed to a forwarding master only if it could not reach its present one.
- **Fix:** It also changes if its last call there has failed.
- **Second fix:** A silently dropped route, or a paused follower, still put that client's views 14 s apart. The call's timeout included
  the wait at the leader, although a follower sends trailers meanwhile. It is now 4 s, which gave 8 s: the client called the silent follower
  again before the other had its permit. With a second probe before that call, two drops and two pauses each gave 4.8 s on real processes.
  Probing the follower during the call was rejected, since a probe can time out beside a download that is progressing.
- **Cost:** A forwarded download starts again if no byte moves for 4 s, and then for 8 s, and so on.
- **Test:** `test_call_leaves_a_master_that_cannot_forward_it_for_one_that_can`, `test_timeout_of_a_forwarded_call_excludes_the_wait_at_the_leader`,
  `test_failed_forwarded_call_is_repeated_at_the_follower_that_has_just_got_its_permit`
