# init dropped edits whose files had been moved away

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** An operator edited `hidden_paths` and moved `nodes/` to the machines. The next `init` wrote files without
that edit, and said nothing.

**Cause.** An absent node.toml counted as an unedited one.

**Fix.** `init` cannot know an edit that is on another machine. It names each known node whose file was absent, and the
manual says to keep an edited original. A refusal was rejected, since it would block the revocation of a retired node
for an operator who edited nothing.

**Test.** `test_absent_configuration_of_a_known_node_is_reported` in `tests/unit/test_repeated_init.py`.
