# A configuration that was loaded by its path had its defaults

**Found by** an independent model that tested analysis code.

**Symptom.** Workers used the default file, and ignored assignments.

**Cause.** The digest of a module was its name.

**Fix.** That of a local module which is not in `sys.modules` covers its members.

**Test.** `test_change_is_shipped` in tests/unit/test_hidden_module_state.py.
