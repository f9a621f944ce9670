# A page kept an error beside its final view

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** If a query completed during an outage in which a selector was changed, "The update failed" stayed.
- **Cause:** The repeated slice request fetched the final view, which ended the polling, and only a poll removed its error.
- **Fix:** The poll's error is removed once there is nothing left to poll.
- **Test:** `test_error_of_a_poll_clears_when_another_action_has_fetched_the_last_state`.
