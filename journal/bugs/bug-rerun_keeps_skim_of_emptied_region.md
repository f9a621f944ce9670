# A rerun kept the old skim of a region that no event passed

- **Found by:** the tests of an [earlier safeguard](bug-old_skim_with_short_name_of_sample_kept.md), as expected failures.
- **Cause:** Its outputs equal those of a rerun from which the region was removed, so no rule about outputs tells them apart.
- **Fix:** Further evidence. If a query replaces a skim but omits a sibling whose inputs it has processed, the analysis is called once without events.
  If that call returns the skims that the query writes, their names do not depend on rows, and the omission is deliberate. Otherwise the query fails.
- **Cost:** An analysis that omits empty skims can no longer rerun one region. Three tests did that, and now return their `Snapshot` unconditionally.
  The error names that remedy, which the guide has always asked for.
- **No fix for the rest:** A rerun that writes no sibling looks like any other query. An analysis that raises without events, or that omits only the
  emptied skim conditionally, gives no evidence, and only the earlier safeguards apply.
- **Test:** `tests/cluster/test_omitted_skims.py`, on a cluster and in `run_local`.
- **Rejected later:** Refusing a rerun of the same function that returns no skim would refuse every script with a switch that turns its skim off, and every notebook that reuses the name.
  Emptying the skims that the source names under a condition would destroy them in the same cases. Refusing each conditional `Snapshot` at its first run would fix it, and break the most common way to write one.
