# Indexes were applied to other events of a masked array

- **Found by:** an independent model that tested fast paths.
- **Symptom:** `events.mask[cut].Jet_pt[index]`, with an index from `ak.argmax`, gave other events' jets or raised
  `IndexError`.
- **Cause:** The fault is awkward's own, and plain awkward 2.16 gives the same values. After it removes the missing
  lists, it reads optional indexes as if the remaining lists of the index were adjacent.
- **Fix:** A patch of `ListArray._getitem_next_jagged` packs the index first. That covers every kind of mask and nested
  lists, which a fast path for one layout would not.
- **Test:** `test_optional_indexes_select_from_their_own_event_of_a_masked_array` compares with a loop. The differential
  tests of the fast paths now have this correction in their reference.
