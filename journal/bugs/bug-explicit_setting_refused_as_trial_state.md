# A setting with a fallback was refused as a trial call's state

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A constructor argument, or a global with a literal value, was refused if the analysis computed a value in
place of `None`.

**Cause.** [The search for lazily set variables](bug-known_w3_w4_trial_call_state.md) saw only a constructor's last
assignment, and took every computed value for one that a trial call could have changed.

**Fix.** All of a constructor's assignments must be unset. The first call's statement must read a local other than
`self`, or increment: any other value would equal the trial call's. Names that the script or notebook sets at its top
level are exempt.

**Test.** The two tests of settings in tests/unit/test_state_between_chunks.py.
