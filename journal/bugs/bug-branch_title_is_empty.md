# NanoEvents had no titles

**Symptom.** `events.LHEPdfWeight.__doc__` was empty, so an analysis that selects its PDF uncertainty by that title got a wrong one.

**Cause.** The file index had no titles.

**Fix.** It has those of the tree and its branches. An index that was stored without them stays valid, and only an analysis that imports coffea makes a worker parse that file's metadata again.

**What remains.** Skims have no titles.

**Test.** tests/unit/events/test_titles.py.
