# An alias multiplied array items by values of other events

- **Found by:** an independent model that tested public reports.
- **Symptom:** `position*scale` gave wrong values for a chunk of 3 events, and `energy[1]*scale` gave N * N values.
- **Cause:** `ak.broadcast_arrays` aligns the last axes of arrays without variable-length lists.
- **Fix:** `apply_elementwise` aligns the event axes. An array of size 1 with a longer list is refused, because ROOT
  does not repeat it. Stored indexes with aliases are rebuilt, since they hold the old type.
- **Test:** `tests/unit/events/test_formulas.py` compares with `TTree::Draw`.
