# `hadd` kept only the first input of a descending axis

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** For `Regular(4, 4, 0)`, `hadd` printed an error, exited with 0 and wrote the first histogram. With a
  transform, the export raised. The page drew such a histogram empty.
- **Cause:** ROOT takes an axis whose minimum exceeds its maximum for one without limits, and cannot draw it either.
- **Fix:** The export reverses the axis and its bins, flow bins included. The page reverses the drawn bins.
- **Cost:** Programs that read such a histogram get its bins in the other order.
- **Test:** `test_descending_axis_is_exported_ascending`, `test_descending_axis_is_shown_ascending`.
