# A negated cut of `draw` passed events without the object

- **Found by:** the fixes of values and pages.
- **Symptom:** `!(Muon_charge[0] == Muon_charge[1])` selected events with fewer than two muons, unlike ROOT and the
  release.
- **Cause:** The fix of [absent objects](bug-draw_absent_object_drops_event.md) made every comparison false for them.
- **Fix:** Comparisons and negations keep the absence. It becomes false only where conditions are combined.
- **Test:** `tests/unit/test_expressions.py`.
