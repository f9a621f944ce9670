# A skim saw a later change of a branch's buffer

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** After `Snapshot(events[mask])`, the analysis clipped `events.pt.to_numpy()`. The skim had the clipped values.
- **Cause:** The [first fix](bug-derived_outputs_see_later_assignments.md) copied only assigned fields. Branches were taken
  after the call, from buffers that the analysis can write.
- **Fix:** The executor builds and copies the table when the `Snapshot` or `Friend` is created. It reads the same columns
  as before, only earlier. Copying the whole array instead would also evaluate NanoEvents' fields that are never stored.
- **Cost:** One more copy of the stored rows. A call that a check repeats on the whole chunk builds its tables too.
- **Test:** `test_later_changes_do_not_reach_derived_outputs`.
