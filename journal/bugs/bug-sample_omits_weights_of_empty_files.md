# A sample omitted the weights of empty files

- **Found by:** the clients and connectors.
- **Symptom:** With 8 of 10 files empty and `sample=0.05`, a yield normalized with `sum_runs` was five times too large.
- **Cause:** An empty file was taken whole or not at all, and 5% of 8 files rounded to none.
- **Fix:** In plan version 4 the count is rounded up, and `sum_runs` returns a share of each chosen file that makes the
  total exact. Visiting every empty file was rejected: an analysis that reads `Runs` itself would count all of them.
- **Test:** `test_empty_files_count_in_proportion`.
