# A sum of flags in `draw` filled events without the object

- **Found by:** the fixes of values and pages.
- **Symptom:** `Muon_looseId[0] + Muon_tightId[0]` gave 0 for events without a muon.
- **Cause:** The fix of [absent objects](bug-draw_absent_object_drops_event.md) treated every boolean operand of `+` and
  `-` as a condition.
- **Fix:** In arithmetic, a flag is a value like any other. Comparisons are still false for an absent object, so their
  sums are unchanged.
- **Test:** `tests/unit/test_expressions.py`.
