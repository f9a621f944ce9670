# A slow registration undid a later one

- **Found by:** an independent model that tested the clients.
- **Symptom:** The scan of an interrupted command ended after a second, confirmed command and replaced its data set, or
  brought back a deleted one.
- **Cause:** Registrations were committed in the order in which their scans ended.
- **Fix:** The leader numbers requests on arrival. A scan commits nothing after a later request has changed its name. It
  returns that request's data set if both are the same registration, and otherwise fails. Scans end with their leader,
  so the numbers need not be stored.
- **Test:** `test_slow_registration_undoes_no_later_request`
