# Two masters that moved at once swapped their edits

**Found by** an independent model that tested the latest repairs.

**Symptom.** Each new master got the other's `result_memory_bytes`.

**Cause.** Old and new names were paired alphabetically.

**Fix.** They are paired in the order of `masters`. Moving a master with an edited `state_directory` is still refused, and
the message names that key: the path belongs to the old host.

**Test.** `test_masters_that_move_together_keep_their_own_edits`
