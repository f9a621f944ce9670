# A leader that only clients could not reach kept its term

- **Found by:** the model that fixed `leader_without_inbound_keeps_term`.
- **Symptom:** With a firewall between the users and the leader alone, every request failed after `reconnect_timeout`.
- **Cause:** No node could tell.
- **First fix:** A client names the masters that it cannot reach when it asks for the leader. A follower passes that on with the
  client's token. The leader resigned after 5 s of such reports without any client's request, at most every 5 minutes.
  With a rule for the client's sockets alone, a query completed after 11 s.
- **Its faults:** One client with a faulty route was not served while others were. And a client that waits in `result()` is
  silent for 30 s, so another one's route could end a healthy leader's term.
- **Fix:** The leader no longer resigns for clients. It answers the follower's report with a permit for that token, and the
  follower forwards the client's requests for 60 s. The leader authenticates each one, so a permit grants no right.
  The report and the permit are one-way messages: a call to a silent leader would delay the answers during a failover.
- **Cost:** The follower holds each forwarded payload once. A client finds this route only after a call and a probe have
  failed, which takes about 9 s if its packets are dropped.
- **Test:** `tests/cluster/test_client_relay.py`, `tests/unit/test_relay_permits.py`
