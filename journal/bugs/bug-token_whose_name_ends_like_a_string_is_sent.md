# A token whose name ended like a string was sent

**Found by** an independent model that tested the fixes of script state.

**Symptom.** With `globals()` and the constant "n", `api_token` reached the cluster.

**Cause.** Every string counted as [a prefix and a suffix](bug-script_global_by_computed_name_not_shipped.md).

**Fix.** A prefix must end, and a suffix start, with an underscore.

**Test.** `test_short_string_beside_globals_selects_no_global` in tests/unit/test_script_state.py.
