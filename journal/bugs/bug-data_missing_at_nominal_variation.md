# Data with their own variation label were missing under `nominal`

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** Data that fill `unweighted` appeared under every variation but the default one.
- **Cause:** To save a transfer, the page fetched only the nominal bin when it was selected.
- **Fix:** It does so only if every other category is an up or down shift.
- **Cost:** Otherwise the default plot transfers all variations, as a selected one does.
- **Test:** `test_data_with_their_own_variation_label_appear_under_nominal`.
