# `Runner` returned a stopped query's output

- **Found by:** an independent model that tested the clients.
- **Symptom:** After the administrator stopped a query, the call returned a part of the events as its result.
- **Cause:** `Query.result` returns a stopped view, and coffea's return value has no status.
- **Fix:** The call raises `QueryCancelledError` with the query's ID, whatever `skipbadfiles` is.
- **Test:** `tests/cluster/test_runner_inputs.py`
