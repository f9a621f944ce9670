# List arguments were added element by element

- **Found by:** an independent model that tested fast paths.
- **Symptom:** `run not in bad_tracker_runs + bad_muon_runs` vetoed nothing.
- **Cause:** A list of numbers is passed as a numpy array.
- **Fix:** The array has a type of its own, which slices keep and numpy's functions drop. Operators with another meaning
  for lists are refused. Passing a real list was rejected: documented uses such as `np.searchsorted(edges, x)` would
  stop compiling.
- **Test:** `tests/unit/test_compiled_semantics.py`.
