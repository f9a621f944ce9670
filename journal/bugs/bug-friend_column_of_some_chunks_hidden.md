# A friend's column that only some chunks wrote was hidden

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** With larger chunks than the friend's query had, `getattr(events, "factor", 1.0)` gave the default for
  events that have the column.
- **Cause:** A chunk took the friend's columns from the first part that it overlaps.
- **Fix:** It takes them from all those parts, and refuses to read one that any of them lacks.
- **Test:** `test_column_of_only_some_parts_of_a_chunk_is_refused`.
