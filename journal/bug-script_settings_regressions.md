# Two limits of shipping a script's seeds and error modes (open)

**Found by** an independent model that tested the repairs of script state. Release 188a457 has neither, since it ignored both settings.

| Symptom | Cause |
| --- | --- |
| After `np.random.seed(1)`, 13 million draws between two queries give them different streams. | [The search for the earlier state](bug-script_that_may_seed_changes_random_streams.md) is bounded, since each new seed costs a whole search. Seed again before each query. |
| The script's `np.seterr` or error filter overrides one of a module that only a function imports. | [The client's settings](bug-script_numpy_and_warning_settings_dropped.md) are applied for each call, and the import runs once. No fix was tried. Import the module in the script. |

**Test.** Expected failures in tests/unit/test_script_state.py.
