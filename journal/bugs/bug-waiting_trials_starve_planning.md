# Waiting trials took the whole planning budget

- **Found by:** an independent model that reviewed the design.
- **Symptom:** Beside 300 trials that waited for a site, a query's chunks never moved to their other replica.
- **Cause:** Due jobs were ordered by the square root of their priority, which is millions for a trial.
- **Fix:** That factor is between 1 and 30, and 1 for a job whose last plan was empty.
- **Test:** `test_trials_that_wait_for_data_do_not_starve_the_planning_of_a_long_job`
