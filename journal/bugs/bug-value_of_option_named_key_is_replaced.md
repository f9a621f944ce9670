# The value of an option such as `--era-key` was replaced

**Found by** an independent model that tested the repairs of script state.

**Symptom.** `getattr(config, "ERA", None) == "UL2018"` was silently false.

**Cause.** The variable [was withheld as a credential](bug-command_line_that_module_saves_and_restores_is_sent.md), and its placeholder
failed only when tested for truth.

**Fix.** One whose name the analysis [quotes in a lookup](bug-unused_token_sent_if_dict_key_has_its_name.md) is shipped. The placeholder also fails when it is compared or formatted.

**Test.** `test_value_of_a_secret_option_is_shipped_if_its_name_is_quoted_and_fails_otherwise` in tests/unit/test_hidden_module_state.py.
