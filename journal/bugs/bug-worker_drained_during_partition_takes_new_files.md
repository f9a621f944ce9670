# A worker that was drained while unreachable served again

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** It got both copies of a new skim, and was then retired.
- **Cause:** Any offer of slots was taken for a restart.
- **Fix:** The worker's record has its incarnation. If that one returns, the leader drains it.
- **Cost:** One commit after each restart of a worker.
- **Test:** `tests/cluster/test_derived_durability.py`.
