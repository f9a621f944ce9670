# A skim that was resumed after an upgrade had two schemas

- **Found by:** an independent model that tested operations.
- **Symptom:** The parts from before the upgrade had the record `Muon`, and the others `Muon_pt`.
- **Cause:** Nothing recorded which release had written a part.
- **Fix:** Parts of earlier releases have a shorter type key. Those whose column names no new part has are recomputed
  before the publication.
- **Cost:** Those saved chunks run again, once. So do those of a source with other columns that had ended before the
  upgrade, since the two cases look the same. Their other outputs are not counted again.
- **Why the guarantees name this case:** P2 is about crashes, and no crash causes it: it takes an upgrade that changes
  columns, during an unfinished skim. Each way to keep those chunks gives a wrong skim or none:

| Option | Why it was rejected |
| --- | --- |
| Convert the old parts | They lack data that the new ones have, such as `nPSWeight`, or cannot be read, as with `pos[3]`. |
| Write the remaining parts in the old layout | The skim would keep the bugs that the upgrade fixes. |
| Publish both layouts | That is this bug. |
| Fail the query | The user would then recompute every chunk. |

- **Test:** `tests/unit/test_publication.py`.
