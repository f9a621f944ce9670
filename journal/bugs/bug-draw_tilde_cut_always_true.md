# `~` in a cut of `draw` passed every event

- **Found by:** an independent model that tested clients.
- **Symptom:** `~(A & B)`, `~(A | B)` and `~Muon_tightId[0]` selected everything.
- **Cause:** Booleans were widened to int64 before `&`, `|` and a subscript, so `~` gave -1 or -2.
- **Fix:** Booleans stay booleans through `& | *`, subscripts, `min` and `max`. The inverted bits of an integer are
  refused as a condition. So is `trigger & nMuon > 1`, which Python and ROOT group differently.
- **Test:** `tests/unit/test_expressions.py`, with random conditions against a loop over events.
