# Event ranges of a renamed data set were dropped

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `entries=view.coverage` selected nothing of a second registration of the same files.
- **Cause:** Ranges have no content key, and unmatched ones were ignored once any other had matched.
- **Fix:** They are refused if the query has a file that matched nothing, as for entry lists.
- **Test:** `test_only_a_whole_dataset_or_an_empty_selection_may_be_absent`
