# An absent XRootD root was taken for an empty one

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A glob omitted a site whose root directory did not exist.
- **Cause:** Only local roots were checked, and the backend lists an absent directory as empty.
- **Fix:** A root that a glob finds empty must be in its parent's listing.
- **Test:** `test_absent_xrootd_root_is_an_error`
