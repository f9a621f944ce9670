# A notebook's image cut tables without saying so

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** A cut flow seemed to end at its 15th row.
- **Cause:** The panel has room for no more.
- **Fix:** The title gives the number of rows, as the image's does for plots.
- **Test:** `test_stored_image_says_that_it_omits_rows`.
