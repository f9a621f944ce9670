# `||` dropped all jets of an event without a muon

- **Found by:** the clients and connectors.
- **Symptom:** `abs(Jet_eta - Muon_eta[0]) > 0.4 || nMuon == 0` selected no jet of such an event.
- **Cause:** The absent muon made the whole list of jets `None`.
- **Fix:** That of [draw_absent_object_drops_event](bug-draw_absent_object_drops_event.md).
- **Test:** `tests/unit/test_expressions.py`.
