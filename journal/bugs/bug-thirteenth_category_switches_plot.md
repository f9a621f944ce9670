# A 13th category changed the series axis of a live plot

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** The plot switched by itself to one category of that axis, split by another.
- **Cause:** Each view chose the series axis again, among those of at most 12 categories.
- **Fix:** The shown axis stays, up to the limit of 200 series, unless it turns out to hold variations.
- **Test:** `test_series_axis_stays_when_it_grows`.
