# The simulator started one sub-master twice

- **Found by:** seed 92185 of a sweep, which failed with "attached to a different loop".
- **Cause:** A sub-master crashed and was then destroyed. The runner restored it when the faults ended, and the restart that
  the crash had scheduled started a second process one tick later. The product was not at fault.
- **Fix:** A scheduled restart skips a host that is running. The seed passes with that change alone.
