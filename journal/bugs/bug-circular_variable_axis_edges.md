# A circular `Variable` axis got other edges

- **Found by:** an independent model that tested analyses.
- **Symptom:** The edges 0, 0.3, 1.1, 6.3 became 0, 0.3, 0.6, 6.3 in results and exports.
- **Cause:** boost-histogram's property `edges` gives those values for a circular axis.
- **Fix:** The edges come from the axis's state.
- **Test:** `test_circular_variable_axis_keeps_its_edges`.
