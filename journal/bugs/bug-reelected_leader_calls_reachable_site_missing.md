# A leader in its second term called data missing that other masters reached

- **Found by:** an independent model that tested the core.
- **Symptom:** A master that lacked one site, and led again within 5 minutes of resigning, ended queries `incomplete`.
  If no master could send to a site, an `unavailable_timeout` above 300 s never expired.
- **Cause:** Resignations were limited by a timer, which says nothing about whether another master would do better.
- **Fix:** Masters tell each other their last term that had all sites, and their last resignation for lack of one. A master
  resigns once, and again, up to four times in all, for a master that hears the site and has not resigned. A term with
  all sites resets that. If no master has all sites, resignations therefore end, and timeouts run.
- **The script** looks for the first leader every 6 s. That leader now resigns within 6 s in each term, so the script ends
  with "did not lead again". A copy that looks every 0.2 s passes.
- **Test:** `test_leader_that_lacks_a_site_resigns_while_another_master_may_do_better`,
  `test_query_ends_as_incomplete_if_no_master_can_send_to_any_site`
