# A priority of zero ended the leader

- **Found by:** an independent model that reviewed the design.
- **Symptom:** With 150 users waiting for a site, the leader exited with `ZeroDivisionError`.
- **Cause:** A user's lead was capped only in the periodic update. Between updates it could grow until the priority
  underflowed.
- **Fix:** The lead is capped whenever it is charged.
- **Test:** `test_priority_stays_positive_however_much_a_user_is_charged_between_updates`
