# An option that a function read had its default on workers

**Found by** an independent model that tested analysis code.

**Symptom.** `parse_known_args()` in the analysis ignored `--cut 50`.

**Cause.** Executors had no arguments.

**Fix.** If the script has arguments, a read by the user's code or its parser fails the query, except at the top level of a module that the
client has imported. Notebooks and `livehist run` have none of their own. Sending them was tried first: it [leaked
passwords](bug-unread_command_line_with_password_is_sent.md), and hiding those [changed other
values](bug-argument_after_token_option_replaced.md).
A cached function whose result the client has may read them too.

**Test.** `test_function_that_reads_the_arguments_of_the_script_is_refused` in tests/unit/test_script_state.py.
