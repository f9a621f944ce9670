# A skim that a rerun omits stays, if nothing links it to the new ones

- **Found by:** an independent model that tested the recent fixes of inputs and derived data.
- **Symptom:** The analysis returns no `Snapshot` for a sample without selected events. That sample's old skim stays
  if its name has only a short form of the sample's, and the sample has another output or was rerun alone.
- **Why it was not fixed:** Take a first query that writes `tight_dy`, `loose_dy` and `tight_data`, and a second that
  writes only the last two. Either no event of `dy` has passed the tight cut, or the user has removed that `Snapshot`
  for simulation and wants to keep the skim. The code is opaque, and a call without events returns the same in both cases.
  Emptying the skim would lose data in one case, and failing would refuse a correct query. The
  [two safeguards](bug-old_skim_of_sample_kept_beside_other_output.md) accept that refusal only where it is likely to be right.
- **Left to try:** An independent model rejected that argument, since a refusal is acceptable. `is_stale` could refuse when a sibling was
  replaced and the skim's sources are all among the inputs. For a rerun of one sample, replacements could carry the earlier queries' IDs.
- **What holds:** The old skim has exactly the rows of its own query, which `origin` names. An analysis that returns its
  `Snapshot` without rows, as the manual says, empties it.
- **Test:** `tests/unit/test_skipped_inputs.py`, as an expected failure.
