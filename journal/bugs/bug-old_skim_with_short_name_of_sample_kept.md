# A skim that a rerun omitted stayed, if its name lacked the sample's

- **Found by:** an independent model that tested the recent fixes of inputs and derived data.
- **Symptom:** The analysis returns no `Snapshot` for a sample without selected events. That sample's old skim stayed
  if its name had only a short form of the sample's, and the sample had another output or another sample was rerun alone.
- **Cause:** Without the name, only an input that wrote nothing counted, and only the last query of each data set.
- **Fix:** A rule without names. A rerun fails if one input writes fewer skims than another, and omits more of those
  that one query has written.
  A replacement keeps the IDs of earlier queries while a data set of an input that it has not processed has them.
- **Cost:** Catalog entries have version 6, and `run_local`'s manifests version 3.
- **Tried:** Refusing whenever a sibling is replaced and the skim's sources are among the inputs. That refuses everyone who
  writes two regions and later reruns one, as `tests/cluster/test_skim_replacement.py` does, until they delete the other.
  Comparing only the omitted skims [refused ordinary reruns](bug-rerun_of_one_region_refused_after_deletion_or_glob.md) too.
- **No fix for the rest:** The code is opaque, so these reruns return exactly what a correct analysis returns, which has to be accepted:

  | Rerun that keeps an old skim | Correct analysis with the same outputs |
  | --- | --- |
  | No event of any sample passes one region's cut | That region was removed, or is not rerun |
  | Each sample loses another region | Each had a skim of its own kind, and both were removed |
  | A sample loses a skim, and still writes as many as the others | It had an additional kind of skim, which was removed |
  | No query has written the skim together with a replaced one | The skim belongs to another analysis |

  The last three are still refused if the skims' names contain the samples'. In all four, the old skim has exactly the rows
  of the query that its `origin` names, and a `Snapshot` without rows empties it.
- **Later:** The first three rows are [refused](bug-rerun_keeps_skim_of_emptied_region.md) if a call without events shows that the analysis omits empty skims.
- **Tests:** `tests/cluster/test_omitted_skims.py`; `tests/unit/test_skipped_inputs.py`, with these rows as expected failures.
