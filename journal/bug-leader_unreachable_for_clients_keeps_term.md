# A leader that only clients could not reach kept its term

- **Found by:** the model that fixed `leader_without_inbound_keeps_term`.
- **Symptom:** With a firewall between the users and the leader alone, every request failed after `reconnect_timeout`.
- **Cause:** No node could tell.
- **Fix:** A client names the masters that it cannot reach when it asks for the leader. A follower passes that on with the
  client's token. The leader resigns after 5 s of such reports without any client's request, at most every 5 minutes.
  With a rule for the client's sockets alone, a query completed after 11 s.
- **Limit:** One client with a faulty route is not served while others are. It must not be able to end their leader's term.
- **Test:** `test_leader_resigns_once_if_it_gets_reports_but_no_request`,
  `test_follower_tells_the_leader_that_a_client_cannot_reach_it`
