# On a slow link, concurrent repairs timed out together

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** A repair copied 7 files where the link could carry about 21.
- **Cause:** Each copy had the timeout of one that has the link alone.
- **Fix:** A repair's timeout allows for the 16 copies that may share it.
- **Test:** None: the change is one factor in a timeout, and was not measured.
