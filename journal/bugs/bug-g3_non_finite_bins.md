# NaN and infinite bins looked empty

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** The page showed "overflow 0", "No entries" or "0 ± 0", and the samples above such a bin left the stack.
- **Cause:** JSON has no NaN or infinity, so both became null, which also means an empty mean and counts as 0 in
  JavaScript.
- **Fix:** They travel as strings, and null is only an absent value. The readout, the flow and a caption name them, a
  map paints them red, and a stack has the finite contents of the other samples. A notebook's stored image does
  likewise. The errors of a `Mean` storage that was filled with weights are omitted, as in exports.
- **Test:** `tests/cluster/web/test_plot_values.py`, `tests/unit/test_web_slices.py`.
