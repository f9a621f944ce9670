# A view that was pickled before the upgrade had no `coverage`

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** `coverage` of such a view of several data sets raised `AttributeError`, and so did `splits`.
- **Cause:** The view contains its plan, which has since gained attributes.
- **Fix:** Unpickling a plan gives those the values with which that release behaved.
- **Test:** `tests/unit/test_pickled_plans.py`.
