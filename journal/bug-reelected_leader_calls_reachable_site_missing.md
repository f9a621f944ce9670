# A leader in its second term calls data missing that other masters reach

- **Found by:** an independent model that tested the core.
- **Symptom:** A master that lacks one site, and leads again within 5 minutes of resigning, ends queries `incomplete`.
- **Cause:** While resignations are rate-limited, timeouts run.
- **Status:** Open. Suspending the timeouts, or resigning again, would keep queries running forever if every master lacks
  another site. A fix needs to know whether the other masters have also resigned.
- **Test:** `test_leader_that_lacks_a_site_also_resigns_from_its_second_term`, expected to fail.
