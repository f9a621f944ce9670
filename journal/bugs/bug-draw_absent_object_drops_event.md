# A condition on an absent object removed the event in `draw`

- **Found by:** an independent model that tested clients.
- **Symptom:** `(Muon_pt[0] > 20) | (Electron_pt[0] > 20)` selected only events with both.
- **Cause:** An absent object was `None`, which only `&&` and `||` turned into false.
- **Fix:** An operand carries a mask of the events that lack an object, beside placeholder values. `&`, `|` and a sum of
  conditions now make those events false too. `fill_none` was not enough: in `Jet_pt > Muon_pt[0]`, the whole list of
  jets is `None` and its size is lost.
- **Test:** `tests/unit/test_expressions.py`.
