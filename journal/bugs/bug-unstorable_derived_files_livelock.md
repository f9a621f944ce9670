# A query neither progressed nor ended while no run could store its derived files

- **Found by:** the pool simulation.
- **Cause:** A site takes a run without an attempted chunk for a startup error, which moves the chunks and finally fails the query. The simulated executors
  counted an attempt although the file was not stored. The real ones did so only for a chunk that had been split to fit in memory.
- **Fix:** Neither counts one now. The simulator's checker accepts such a failure if every worker had a full disk or was detached.
- **Test:** `test_query_ends_although_a_site_cannot_store_any_file`, `tests/unit/worker/test_unstorable_parts.py`.
