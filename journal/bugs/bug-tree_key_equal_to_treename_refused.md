# A fileset's `tree` key was refused although it equalled `treename`

- **Found by:** an independent model that tested the fixes of inputs. It worked at 188a457.
- **Symptom:** The entry was refused if one of its files named another tree.
- **Cause:** The check for a misspelled `treename` compared the key only with the tree of each file.
- **Fix:** A key that equals the entry's own tree is redundant, and is accepted.
- **Test:** `test_tree_key_that_equals_treename_is_accepted`
