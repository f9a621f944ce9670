# `submit` raised `ReferenceError` after a notebook had shown a progress bar

**Found by** an independent model that tested analysis code, for a module with a `logging.StreamHandler`. 188a457 has it too.

**Cause.** The digest of the handler followed its stream through the kernel to a dead `weakref.proxy`, for which `isinstance` raises.

**Fix.** [A standard stream has a constant digest](bug-stderr_as_default_argument_fails_in_notebook.md), and a dead proxy elsewhere no longer raises.

**Tests.** `test_analysis_can_refer_to_a_stream_of_a_kernel` and `test_module_can_hold_a_dead_proxy`.
