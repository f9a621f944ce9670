# One machine's edited state directory hid the storage root of others

**Found by** an independent model that tested the fixes of inputs and isolation. It was a regression.

**Symptom.** With `state_directory = "/data"` on one host, analyses on all others could not open files under their own `/data`.

**Cause.** [The edited path](bug-edited_directory_exposes_private_data.md) was hidden on every host.

**Fix.** Other hosts hide it only if it has its node's name, as every derived store does.

**Test.** `test_path_without_the_name_of_its_node_is_hidden_only_on_its_host`
