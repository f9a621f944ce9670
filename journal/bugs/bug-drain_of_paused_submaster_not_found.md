# A drain failed while its sub-master was briefly unreachable

- **Found by:** the long history run with seed 5 and sites of 14, 2 and 2.
- **Symptom:** A drain that began just after a sub-master's pause of 6 s raised `NotFoundError`. In another run, one that had been waiting did.
- **Cause:** The leader forgets a silent sub-master, and waited for unknown nodes only in the first 10 s of its term.
- **Fix:** The 10 s count from the start of each absence that a drain sees.
- **Cost:** A misspelled name is refused after 10 s.
- **Test:** `tests/unit/test_drain_of_absent_node.py`
