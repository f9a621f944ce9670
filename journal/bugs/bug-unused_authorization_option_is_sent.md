# The unused value of `--authorization` was sent if a dict key had its name

**Found by** an independent model that tested the latest fixes.

**Symptom.** The values of `--authorization`, `--secretkey` and `--tokenValue` were stored with the query. 188a457 did not send them.

**Cause.** [The exemption of `--author`](bug-author_option_read_through_helper_is_replaced.md) covered every word that another letter follows.

**Fix.** It covers only words that start with "author" but not "authoriz", or with "tokeniz", in either spelling.

**Test.** `test_secret_option_is_not_sent_for_another_string_with_its_name` in tests/unit/test_hidden_module_state.py.
