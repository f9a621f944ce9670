# `skipbadfiles` returned the row count of a skim that did not exist

- **Found by:** an independent model that read the connector.
- **Symptom:** With a corrupt basket, `Runner` warned and returned. The skim's name still had its earlier version.
- **Cause:** Only a complete query publishes its data sets, but `skipbadfiles` accepts an incomplete one.
- **Fix:** If the query has derived files, the call raises `IncompleteResultError`, whose view has the other outputs.
- **Test:** `test_skipbadfiles_does_not_return_the_rows_of_an_unpublished_skim`.
