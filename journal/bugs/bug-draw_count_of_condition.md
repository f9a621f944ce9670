# `count` of a condition counted all objects

- **Found by:** the clients and connectors.
- **Symptom:** `count(Jet_pt > 30)` was the number of jets.
- **Cause:** As in awkward, `count` counts values whether they are true or false.
- **Fix:** It is refused before submission, with a message that names `sum`.
- **Test:** `tests/unit/test_expressions.py`.
