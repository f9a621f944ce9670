# An unused token was sent if a dict key had its variable's name

- **Found by:** an independent model that tested the latest fixes of code shipping.
- **Symptom:** With `{"token": token}` in a configuration module, the value of `--token` was stored on the cluster.
- **Cause:** [An earlier fix](bug-value_of_option_named_key_is_replaced.md) took any string with that name, in any shipped file, for an argument of `getattr`.
- **Fix:** The string must be in a function that the analysis can reach, on a line with `getattr`, `vars` or the like.
- **Cost:** If an option is named like a credential and its variable is looked up less directly, the query fails on the placeholder,
  which now also refuses to be a dict key. [Options named `key`](bug-key_option_read_through_helper_is_replaced.md) keep the earlier rule.
- **Test:** `test_secret_option_is_not_sent_for_another_string_with_its_name`.
