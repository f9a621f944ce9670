# A stopped processor that returns a boolean could not be resumed after an upgrade

**Found by** an independent model that tested the operator's tools.

**Symptom.** A `Runner` query of release 0b0f531 or 2d79583 failed at each `resume()` with "the type differs between
chunks".

**Cause.** Those releases counted a numpy boolean, and 188a457 merges it by logical OR. The rule is in livehist's
adapter, which a stored analysis refers to by name.

**Fix.** Such a query unpickles as a subclass that counts. The analysis format did not change with the rule, so the
executor recognizes those releases by the client's directory, which their queries lack.

**Test.** tests/compatibility/test_stored_processors.py.
