# A TMatrixDSym had only its upper triangle

- **Found by:** an independent model that tested public reports.
- **Symptom:** `fElements` of a 3 x 3 matrix had 6 values.
- **Cause:** uproot's model returns what is stored, whereas ROOT's streamer mirrors it.
- **Fix:** Files are opened with a model that mirrors the triangle. `TMatrixFSym` is refused.
- **Test:** `tests/unit/events/test_class_members.py`.
