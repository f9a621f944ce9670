# The value of `--author` was replaced if a helper looked it up

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom and cause.** [Those of `--era-key`](bug-key_option_read_through_helper_is_replaced.md): `--author` and `--tokenizer` start like credentials.

**Fix.** These words are exempt from the strict rule, and treated like "key".

**Test.** `test_value_of_a_key_option_is_shipped_if_any_string_has_its_name` in tests/unit/test_hidden_module_state.py.
