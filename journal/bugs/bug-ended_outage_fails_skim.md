# An outage that had ended failed a skim

- **Found by:** an independent model that tested derived data.
- **Symptom:** It did so if a promotion had timed out, and the site returned before its parts were recomputed.
- **Cause:** The promotion's error was final once the audit found every file.
- **Fix:** A failed promotion is repeated if a node with its inputs has attached or left since it was planned, or a copy
  was repaired. The audit also covers its templates.
- **Test:** `tests/unit/test_publication.py`.
