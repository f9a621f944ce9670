# `hadd` added categories by position

- **Found by:** an independent model that tested analyses.
- **Symptom:** Data was added to simulation, and steps of a cut flow to other steps.
- **Cause:** Labelled axes lacked the bits kAlphanumeric and kCanExtend, without which ROOT ignores labels.
- **Fix:** The bits are set. When ROOT merges by label, it drops the overflow bin of that axis or adds it to a category,
  so a filled overflow becomes the category `(other)`. An empty label becomes `(empty)`. The axis along which a
  histogram of four axes is split no longer depends on how far its axes have grown.
- **Cost:** A filled overflow bin of a category axis moves to a labelled bin.
- **Test:** `tests/unit/test_export_with_root.py` compares `hadd` of random exports with the export of their union.
