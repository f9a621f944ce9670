# Seven smaller faults of the pages

Found by an independent model that drove the pages in Chromium and compared them with the Python API.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "per width" gave a density for [100, ∞). | It divided by the drawn width. | An unbounded bin has no value, and the caption says so. |
| "log x" dropped [0, 10) silently. | The axis starts at the first positive edge. | The caption names the omitted interval. |
| A 1000 × 1000 map painted 7 of 10 filled bins. | Each pixel sampled the bin at its centre. | It shows the largest of its bins. |
| A profile with means of 0 had "No entries". | Any zero counted as empty. | Only absent means do; cancelling weights do not either. |
| The rate counted stopped time. | It divided by the time since submission. | An ended query's running time comes from its timeline. |
| CJK labels were boxes in a PDF file. | matplotlib's font lacks them, and the server may have no other. | The browser sends such a label as an image. |
| An integer of 10**400 blanked every plot. | Scaling converted it to a float, and Python refuses to print over 4,300 digits. | It is scaled as a fraction, in `scaled_outputs` too, and shown with an exponent. |

- **Cost:** One more request for each final view. There is no rate before a running query's second view, or for an ended
  query whose timeline has reached its 100 events.
- **Not changed:** Images that matplotlib draws without a browser (a notebook's stored image, the PNG export) still lack CJK glyphs.
- **Test:** `tests/cluster/web/test_plot_values.py`, `tests/unit/test_web_feed.py`.
