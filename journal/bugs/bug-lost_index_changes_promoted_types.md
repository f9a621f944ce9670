# A power loss could change a skim's promoted types

- **Found by:** a model that read the publication code.
- **Symptom:** Not observed. A list that was empty in a whole part would count as float64, and make the integers of
  other parts floats.
- **Cause:** Only the part's stored index says that a column has no type, and indexes were not flushed.
- **Fix:** Flushing such an index helped only against a power loss. Now [the part's record has those columns](bug-moved_state_directory_changes_types_of_resumed_skim.md).
- **Test:** `tests/unit/test_stored_parts.py`.
