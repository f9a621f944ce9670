# Friend files were paired by position against a shared label

- **Found by:** an independent model that tested the fixes on a running cluster.
- **Symptom:** `run1/tree_2.root` got the rows of `bdt_1_run2.root`.
- **Cause:** If any label differed between the sides, the numbers were compared by position alone.
- **Fix:** That pairing is discarded if a word that both sides use would label different numbers. Two ordered lists then
  decide.
- **Test:** `test_positions_that_contradict_a_shared_label_pair_nothing`
