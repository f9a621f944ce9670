# A plot style failed the query

**Found by** an independent model that tested the clients and connectors with ordinary analyses.

**Symptom.** Unpickling raised `AttributeError` in matplotlib, if a module's copy of `rcParams` differed from a new import. With seaborn, a
script's `sns.catplot(...)` was enough, which worked at 188a457.

**Cause.** That call passed for one that [configures its package](bug-package_configured_by_call.md), so seaborn was shipped with its saved
style. `rcParams` marks an unset backend with an `object()`, and rejects a copy of it.

**Fix.** That object is pickled by reference. seaborn's settings change no result, so no call ships it.

**Test.** tests/unit/test_configured_packages.py.
