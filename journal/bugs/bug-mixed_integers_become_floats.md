# A column of uint64 and int64 became float64 in a skim

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** Event numbers of two sources became floats, or failed the query above 2**53.
- **Cause:** That is numpy's common type, and promotion now also spans sources with different columns.
- **Fix:** Such a column becomes int64.
- **Cost:** A value of 2**63 or more then fails the query.
- **Test:** `tests/unit/test_skim_schemas.py`.
