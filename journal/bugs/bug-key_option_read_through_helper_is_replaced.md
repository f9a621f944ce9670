# The value of `--era-key` was replaced if a helper looked it up

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** `get_option("ERA")`, or a `getattr` call over several lines, got a placeholder. The query failed, or `isinstance` was silently false.

**Cause.** [The rule that withholds unused credentials](bug-unused_token_sent_if_dict_key_has_its_name.md) accepted only a string on the line of
the lookup.

**Fix.** "key" is commonly part of an option that is no credential. Such an option's variable is shipped again if any string has its name.
Tokens, passwords and secrets keep the strict rule.

**Cost.** An unused variable from `--api-key` is sent if the analysis uses reflection and its code has that name in a string.

**Test.** `test_value_of_a_key_option_is_shipped_if_any_string_has_its_name` in tests/unit/test_hidden_module_state.py.
