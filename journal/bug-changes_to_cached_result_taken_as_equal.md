# Small changes to a cached result were taken as equal

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A change of 3% to one item of a large float32 table, and the exchange of one `object()` for another, were
dropped.

**Cause.** A summary had 16 blocks, whose tolerance for rounding hid one item. Digests ignore identity.

**Fix.** A summary has up to 1,024 blocks. The exchanged sentinel is open: it needs digests that name the module's
objects.

**Test.** tests/unit/test_value_summaries.py; the open form is in tests/unit/test_open_analysis_bugs.py.
