# A forwarded download restarted whenever a permit expired

- **Found by:** an independent model that tested the fix of `client_stays_with_partitioned_forwarding_master`.
- **Symptom:** A forwarded result that needs over 60 s did not arrive while another thread of the client polled.
- **Cause:** Each expiry refused one poll. The client then changed to the other follower, and abandoned all its calls.
- **Fix:** A change between followers leaves the running calls alone, unless their follower is unreachable.
- **Test:** `test_forwarded_call_is_abandoned_for_a_leader_but_not_for_another_follower`
