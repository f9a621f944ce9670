# A drain was refused again after one of six full disks had been freed

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The second drain failed after 12 s, with the error of a worker that was still full.
- **Cause:** Only a refusal by a new target counts as progress, and a new drain still knew the targets of the first. It thus tried three.
  The wait of 60 s had hidden this until full disks were exempted from it.
- **Fix:** A new drain forgets those targets, and so tries each again.
- **Test:** `test_repeated_drain_tries_every_node_again`
