# Sums of conditions on absent objects in `draw`

- **Found by:** an independent model that tested the fixes of values, as a suspected regression; then a comparison with ROOT.
- **Symptom:** `(Muon_pt[0]>20)+(Muon_pt[1]>20)<2` selects events with fewer than two muons, which `TTree::Draw` and
  188a457 skip.
- **Verdict:** That is the documented rule, "a condition on it is false", which
  [draw_absent_object_drops_event](bug-draw_absent_object_drops_event.md) demands for `+` too. ROOT skips such events
  even for `||`, so no evaluator can follow both. With `Alt$(condition, 0)` around each combined condition, ROOT gives
  the same values. The manual now states the difference.
- **Bugs that the comparison found:** The rule held only for a direct operand of `+`. In `A + 2 * B` and `A + B - C`, an
  absent object counted as 0 in one term and removed the event in another, which is neither rule. `1 + A` combines no
  conditions, but kept the event, unlike ROOT.
- **Fix:** A sum or difference is evaluated as a whole. If several of its terms have a condition or a flag, each
  condition in them is false for an absent object. Otherwise the event has no value, as in ROOT.
- **Aliases:** They refuse an index, so their only absent objects are empty lists. There, both evaluators equal ROOT.
- **Test:** `tests/unit/test_expressions_with_root.py`, with 600 seeded expressions.
