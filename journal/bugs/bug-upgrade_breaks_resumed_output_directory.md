# An `output_directory` that was resumed after the upgrade always failed

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** Its publication demanded a combination of plain files.
- **Cause:** Their type keys had two lengths, which counted as two types.
- **Fix:** Files without an encoding have no templates.
- **Test:** `tests/unit/test_publication.py`.
