# A comparison added the earlier query's background to its data

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** The earlier data included their `fakes` if the page's query had none.
- **Cause:** A process axis that only repeats the keys was summed by default, and an overlay has the page's roles.
- **Fix:** In a 1D plot, that axis always gives the series. Their labels are the same if it repeats the keys.
- **Test:** `test_default_roles_do_not_sum_the_processes_of_a_compared_query`.
