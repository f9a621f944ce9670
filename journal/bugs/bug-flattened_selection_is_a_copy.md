# `ak.flatten(axis=None)` copied where awkward gives a view

- **Found by:** an independent model that read the fast paths.
- **Symptom:** If the selected lists happened to be adjacent, writing to the flattened array changed the source in plain
  awkward, but not on the cluster. The flattened values were equal.
- **Cause:** The fast path copied for every layout with starts and stops.
- **Fix:** Adjacent lists are left to awkward.
- **Test:** `test_flattened_selection_is_a_view_only_as_in_awkward`.
