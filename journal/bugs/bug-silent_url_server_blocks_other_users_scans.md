# One user's silent server held every URL scanner

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** Another user's `submit` of a healthy URL waited for 45 s.
- **Cause:** The scanner slots were taken in arrival order.
- **Fix:** One user, and one server, get a quarter of the slots each.
- **Cost:** A worker may run up to four times as many URL scanners.
- **Test:** `test_scans_of_a_silent_server_do_not_block_another_user`
