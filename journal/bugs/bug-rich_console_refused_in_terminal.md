# A module with a console of rich was refused in a terminal

**Found by** an independent model that tested analysis code. 188a457 has it too.

**Cause.** The reference import has no terminal, so its console had another colour system. The one of the client cannot be pickled.

**Fix.** Consoles are not compared: each process keeps its own. A setting that the script gives to a console stays in the client.

**Test.** `test_module_can_create_a_console_in_a_terminal`.
