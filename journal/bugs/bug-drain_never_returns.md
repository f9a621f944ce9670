# `drain` waited without end

- **Found by:** an independent model that tested derived data.
- **Symptom:** It did so if the only other node was full, or if some skim had lost all its copies.
- **Cause:** It counted attached nodes, not successful copies, and needed a node for a file that it did not have.
- **Fix:** A node is needed only for files that it may hold. After three audits without progress, the drain fails with
  their error.
- **Test:** `tests/unit/test_derived_repair.py`.
