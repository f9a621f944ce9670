# Two sites could give their own storage one name

- **Found by:** an independent model that tested operations.
- **Symptom:** Globs listed only one of the two roots, and queries were complete with half of the events.
- **Cause:** Root names are global, and the planner did not compare those of different sites.
- **Fix:** A name at two sites is refused unless both have the same URL, or the same path and a host in common. The
  first version lacked that last case, and refused valid clusters on one machine.
- **Test:** `tests/unit/test_node_config.py`
