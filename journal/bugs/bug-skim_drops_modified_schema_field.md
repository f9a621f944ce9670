# A skim dropped assigned values of `Photon.mass`

- **Found by:** an independent model that tested derived data.
- **Symptom:** The column was absent in every format.
- **Cause:** Fields that `NanoAODSchema` computes were recognized by a description, which awkward keeps through
  arithmetic.
- **Fix:** Such a field is omitted only while it has the schema's values: zeros, or those of the branch that it is an
  alias of. The part's index lists what it omits, and the publication fills those columns in if another chunk has stored
  them. Storing them always would make coffea warn about every skim. Tracing buffers fails, since any selection copies
  them.
- **Cost:** `NanoAODSchema` still replaces the stored branch when it reads the skim, with a warning of its own.
- **Test:** `tests/unit/test_skim_schemas.py`.
