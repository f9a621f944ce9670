# A module's changes to a package accumulated over its imports

**Found by** an independent model that tested analyses, by reading the code.

**Symptom.** A module appended a correction to an installed package's list. If the module had to be imported again for
each chunk, the list grew by one per chunk.

**Cause.** The package is imported once, and the state is saved only after the module's import.

**Fix.** After a repeated import, the package's numbers and strings get their previous values, and items that were
appended again replace their equal predecessors. Restoring the whole package would have left it with the previous
import's functions, whose state is used up.

**Test.** The last test of tests/unit/test_state_between_chunks.py.
