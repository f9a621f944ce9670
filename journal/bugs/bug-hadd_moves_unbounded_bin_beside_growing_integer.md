# `hadd` moved an unbounded bin beside a growing `Integer` axis

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** The contents of [100, inf) went to the overflow if the inputs had different largest jet counts.
- **Cause:** When axis limits differ, `hadd` also finds each bin from its center. The [finite
  edge](bug-hadd_moves_unbounded_bin_to_overflow.md) was used only beside labels.
- **Fix:** It is used beside any growing axis too.
- **Test:** `test_hadd_keeps_an_unbounded_bin_beside_a_growing_integer_axis`.
