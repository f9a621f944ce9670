# The numpy and warning settings of a module that a function imports (open)

**Found by** independent models that tested the repairs of script state, and the latest changes to code shipping.

| Symptom | Cause |
| --- | --- |
| The script's `np.seterr` or error filter overrides the module's. Release 188a457 ignored the script's. | [The client's settings](bug-script_numpy_and_warning_settings_dropped.md) are applied for each call, and the import runs once. |
| If the script has no such setting, the module's reaches later chunks although the import is inside `np.errstate()` or `catch_warnings()`. | What an import sets becomes the initial state of later chunks. |

Import such a module at the top level.

**Attempts.** An executor runs the import in its first chunk only, so it must guess what that would leave in each later one. Each guess made
some result depend on which chunk ran first, and all were reverted.

| Attempt | Outcome |
| --- | --- |
| Keep what the import has changed (9ef1f14) | The settings of an import inside `errstate` or `catch_warnings` applied to later chunks: one of eight raised instead of all. |
| Keep it if it still holds at the end of the call (5da627e, 6dcdd04) | A call that uses the module's setting and then resets it had another one in later chunks. The mode "call" was kept without its callback, which failed the query. |

**Tests.** Two expected failures in tests/unit/test_script_state.py, beside passing tests of the guarded and the repeated import.
