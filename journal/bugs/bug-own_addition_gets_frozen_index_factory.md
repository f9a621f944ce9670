# A factory that numbers keys was frozen to a constant

- **Found by:** the fixes of values and pages.
- **Symptom:** With `defaultdict(lambda: len(indexes))`, counts landed under the wrong keys.
- **Cause:** [Sending a factory as its value](bug-own_addition_loses_default_factory.md) assumed that two equal calls
  prove it constant.
- **Fix:** A method of the instance, or a lambda that encloses only `self`, is never called on trial. It travels as a
  digest of its code, and the client binds its own code of that digest to the rebuilt instance. Sending the code was
  rejected: outputs are data. Any other factory that can read state is kept only if it gives histograms, zeros or empty
  containers. The rest are dropped, as documented, since their state is in no output; a missing key then raises `KeyError`.
- **Cost:** One more pass over the dicts among an instance's attributes.
- **Test:** `test_own_addition_can_use_a_factory_that_depends_on_its_instance`,
  `test_method_that_is_a_factory_runs_only_for_missing_keys`, `test_factory_that_depends_on_other_state_is_not_frozen`.
