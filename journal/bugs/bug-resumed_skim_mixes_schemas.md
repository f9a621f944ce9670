# A skim that was resumed after an upgrade had two schemas

- **Found by:** an independent model that tested operations.
- **Symptom:** The parts from before the upgrade had the record `Muon`, and the others `Muon_pt`.
- **Cause:** Nothing recorded which release had written a part.
- **First fix:** Every older part whose column names no new part had was recomputed. The guarantees needed an exception
  for that, and it applied to correct files: those that lacked only `nPSWeight`, and those of a source with other triggers.
- **Fix:** A file that 188a457 wrote correctly is kept. The publication adds missing counters from the file itself, so the
  source is not needed. The others cannot be converted, and are recomputed like corrupt ones:

| Saved file | How it is recognized | Why no conversion exists |
| --- | --- | --- |
| Without an assigned field, such as `Photon.mass` | A new part has one | The values are nowhere. |
| A TTree with a column such as `pos[3]` | A new part has one | Neither livehist nor uproot can read it. |
| From Parquet, or from branches whose interpretation was corrected | A new part is from such a source | It may lack columns that 188a457 did not read. |
| From before 188a457 | Its names do not reproduce its type key | It has records with fields that are valid only in their chunk, and nothing marks those. |

  In the first three rows, a part is still kept if a new one has the same column names.
- **Limit:** If no chunk after the upgrade shows one of the first three defects, the saved files are published as 188a457
  would have published them.
- **Rejected:** Writing the remaining parts in the old layout keeps the bugs that the upgrade fixes. Failing the query
  would make the user recompute every chunk.
- **Cost:** The chunks of those files run again, once. Their other outputs are not counted again.
- **Check:** Six skims were stopped under 188a457, in all three formats, with a trigger that differed between files. The
  four correct ones were published after their first source file had been deleted.
- **Test:** `tests/unit/test_stored_parts.py`, `tests/unit/test_publication.py`.
