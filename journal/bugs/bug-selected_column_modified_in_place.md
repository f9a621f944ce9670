# A selected column was a view where awkward gives a copy

**Found by** an independent model that tested the fast paths.

**Symptom.** After `selected = events[mask]`, `weight = selected.x.to_numpy(); weight *= factor` changed `selected.x`,
so the factors of a loop over variations accumulated.

**Cause.** `LazyRecord._carry` gathered each field once and kept the result. In awkward the field is an `IndexedArray`,
and each conversion gathers a new copy.

**Fix.** A selected field is an `IndexedArray` too. Lists of variable length keep their `ListArray`, which shares its
items exactly as awkward's projection does. Gathering at each field access was rejected: an array that is held in a
variable would still have been a view.

**Cost.** A selected flat column is gathered at each use, as in awkward, instead of once.

**Test.** `test_selection_copies_where_awkward_copies` in tests/unit/test_in_place_changes.py compares 16 selections and
4 conversions with an eager array.
