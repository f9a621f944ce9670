# Open: an unrelated skim fails a query without events

- **Found by:** an independent model that tested the clients and connectors with ordinary analyses.
- **Symptom:** A query has no event at all, its analysis raises when it is called without events, and its user has a skim of the input.
  The query fails. 188a457 returned an empty result.
- **Cause:** The recorded cost of [an earlier fix](bug-query_of_empty_input_keeps_old_skim.md).
- **Why it stays:** An analysis of histograms and an edited writer of that skim can raise on the same line, before either returns
  anything. Accepting both leaves the writer's old rows after a complete query, which
  `test_edited_writer_that_raises_on_its_only_and_empty_input_fails` forbids.
- **Rejected:** Searching the shipped code for `Snapshot`, which misses a writer in an installed package. Comparing the functions' names, which
  misses a renamed one. Calling the analysis on unselected events.
- **Change:** The message no longer advises deleting the skim, and gives the line that makes the analysis accept the call.
- **Test:** `test_analysis_that_needs_events_reads_an_empty_selection_beside_an_unrelated_skim`, which is expected to fail, and the one after it.
