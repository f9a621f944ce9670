# `Column`s of a loop got its last values

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** After `selected["weight"] = ...` for each variation, every `Column(selected)` had the last weights.
- **Cause:** It kept the caller's awkward array, whose layout an assignment replaces.
- **Fix:** It keeps its own array with the same layout. Buffers stay shared, as in coffea's `column_accumulator`: a copy would
  silently return zeros to an analysis that fills a numpy array after wrapping it. The manual states both rules.
- **Test:** `test_later_assignment_does_not_reach_a_column`.
