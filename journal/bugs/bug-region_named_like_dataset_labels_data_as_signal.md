# A region with the name of a data set was taken for it

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** In `{region: {dataset: histogram}}`, the measured data of the region `signal` were drawn as that sample.
- **Cause:** The first key that names a data set was taken for the data set.
- **Fix:** Of several such keys, it is the one whose dict has the most data set names, and then only those.
- **Test:** `test_region_with_the_name_of_a_data_set_is_a_plot`.
