# A follower treated any token as a user's

- **Found by:** an independent model that reviewed the design.
- **Symptom:** Found by reading: any peer could send a follower frames of 64 MiB and payloads of 1 GiB, and all clients
  shared one user's connection limit.
- **Cause:** Only a leader can verify a token, so a follower admitted every token as the user with an empty name.
- **Fix:** Such a connection stays among the unauthenticated ones: frames of 4 KiB, no payload, 15 s of idle time, and
  the oldest is closed first. A larger request gets `NotLeaderError`.
- **Test:** `test_peer_with_an_unverified_token_has_the_limits_of_an_unauthenticated_one`
