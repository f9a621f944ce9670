# A counted `Char_t*` member was an empty string

- **Found by:** an independent model that tested public reports.
- **Symptom:** Every event had `""` instead of a list of int8.
- **Cause:** uproot decides by the type name `char*`, not by the streamer type.
- **Fix:** The streamer type decides, and livehist decodes the numbers itself.
- **Test:** `tests/unit/events/test_class_members.py`.
