# One starved worker slowed every query

- **Found by:** an independent model that tested the core.
- **Symptom:** With an eighth of one worker's core, a burst of queries took 13.6 s instead of 3.6 s.
- **Cause:** Each job found the slowdown out for itself, by starting an executor there, which competed with the file
  service that the others waited for.
- **Fix:** A worker reports how long its daemon waits for a core. Its own executors have a lower priority, so that
  measures other programs: about 2 for the healthy workers of the script, and 11 to 25 for the starved one. A starved
  worker only serves its files, unless that costs it more than processing them. Slow hardware, and time that a
  hypervisor steals, do not show in this measure.
- **Test:** `test_starved_worker_only_serves_its_files`
