# A notebook's image did not add the eras of measured data

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** `data_A` and `data_B` were two sets of black points at half the stack's height.
- **Cause:** The image lacked the page's sum over the data series.
- **Fix:** Over a stack, it draws their sum, with errors in quadrature.
- **Test:** `test_stored_image_adds_the_measured_data`.
