# A link that was cut in one direction hung a query

- **Found by:** an independent model that tested the core.
- **Symptom:** The query stayed `running` for as long as directives could not reach a child.
- **Cause:** Any report counted as a sign of life, even one that acknowledged nothing.
- **Fix:** A child that has acknowledged no directive for 5 s, plus the time for their bytes at 100 kB/s, is removed
  like a silent one.
- **Test:** `test_child_that_receives_no_directive_loses_its_chunks`,
  `test_query_completes_while_a_link_is_cut_in_one_direction`
