# coffea's `Weights.add` divided a variation repeatedly

**Found by** an independent model that tested the fast paths.

**Symptom.** The sum of the varied weights was too large if the analysis had a memo cache, or built `Weights` twice for
the same selected events.

**Cause.** `Weights.add` divides `ak.to_numpy(up)` in place. That buffer was shared by [repeated
calls](bug-repeated_call_sees_modified_columns.md) and by [the uses of a
selection](bug-selected_column_modified_in_place.md).

**Fix.** The fixes of those two bugs.

**Test.** `test_weight_variation_of_selected_events_is_divided_once` in tests/unit/test_in_place_changes.py.
