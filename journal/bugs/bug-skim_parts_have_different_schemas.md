# The files of a complete skim had different schemas

- **Found by:** an independent model that tested derived data.
- **Symptom:** `run_local` kept int64 beside float64; a TTree had `Jet` in place of `Jet_pt` where all lists were empty;
  and no column was promoted among files that differed in another.
- **Cause:** `run_local` ignored a failed promotion, and only parts with equal column names were compared.
- **Fix:** `run_local` fails before it replaces anything. A third hash of each part covers its columns other than plain
  booleans, and one part for each value is a template for all. Trigger flags are left out because they give hundreds of
  schemas, each of which every promotion would have to read. A list without a type takes the templates' branches. A part
  whose types already fit is not written again.
- **Cost:** A skim of sources with different columns needs one more executor call for each set of types, and rewrites
  the parts whose types change.
- **Test:** `tests/unit/test_skim_schemas.py`.
