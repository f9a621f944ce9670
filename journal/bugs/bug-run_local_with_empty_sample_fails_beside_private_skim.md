# `run_local` with an empty sample failed beside another user's private skim

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** A rerun failed with "cannot read" for a manifest that it had no need of.
- **Cause:** The search for data sets that would keep old rows read every manifest in `derived_directory`.
- **Fix:** Both such searches skip those that the user may not read.
- **Test:** `tests/unit/test_local_replacement.py`.
