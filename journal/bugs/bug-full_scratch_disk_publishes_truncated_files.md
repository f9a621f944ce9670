# A full scratch disk put truncated files into `output_directory`

- **Found by:** an independent model that tested the core.
- **Symptom:** ROOT printed ENOSPC and exited with 0. The truncated files replaced the intact version.
- **Cause:** The executor uploaded whatever it found.
- **Fix:** The worker measures that disk every 20 ms during such a chunk, and before each upload. Below 32 MiB, it
  discards the chunk, which is issued again. A check at the end alone would miss space that another executor has freed
  since.
- **Cost:** A writer that fails to preallocate more than the free space, and hides that, is not noticed.
- **Test:** `tests/unit/test_derived_store.py`.
