# A script's global with a computed name was absent on workers

**Found by** an independent model that tested analysis code.

**Symptom.** `globals().get(f"SCALE_{year}", 1)` gave 1, and a loop over `cut_*` functions applied none.

**Cause.** Only names that were whole words of a string were shipped.

**Fix.** A function that calls `globals` also gets those that start or end with one of its strings. Every other global becomes a
placeholder, whose use fails with its name. Taking the script from `sys.modules` is refused. Shipping all globals would send tokens and
events.

**Test.** `test_globals_are_found_by_a_computed_name_or_refused` in tests/unit/test_script_state.py.
