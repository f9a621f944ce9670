# Friend files were paired by a job number across samples

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** `dy/job7` got the rows of `tt/bdt_job7`.
- **Cause:** The new rule for labeled numbers ignored the other words of a name.
- **Fix:** It also requires all distinguishing words and numbers to be equal, in any order.
- **Test:** `tests/unit/test_attached_friends.py`
