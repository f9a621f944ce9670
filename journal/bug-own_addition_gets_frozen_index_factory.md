# A factory that numbers keys was frozen to a constant

- **Found by:** the fixes of values and pages.
- **Symptom:** With `defaultdict(lambda: len(indexes))`, counts landed under the wrong keys.
- **Cause:** [Sending a factory as its value](bug-own_addition_loses_default_factory.md) assumed that two equal calls
  prove it constant.
- **Fix:** A factory that can read state is kept only if it gives histograms, zeros or empty containers. Others are
  dropped, and the addition raises `KeyError` as it did before. The trial calls still run any side effects of a factory.
- **Test:** `test_factory_that_depends_on_its_instance_is_not_frozen`.
