# A set literal in a function had another order

**Found by** an independent model that tested the fixes of script state.

**Symptom.** One in ten literals such as `{"ee", "mumu", "emu"}` iterated otherwise on workers, despite [the equal
secret](client-hash-secret.md). `set([...])` did not.

**Cause.** A literal is a `frozenset` constant. CPython builds it again when a code object interns its strings, and each rebuild can reorder
colliding members. Plain Python differs in the same way between a module's source and its bytecode file.

**Fix.** The client sends the hash table of each literal that is not merely the operand of `in`: the member and hash in each slot. An executor
moves the entries of its own constant to those slots, before a module runs or a pickled function is built. It does so only if both tables have
the same size, members and hashes, so the result is a valid table. Sets that are derived from the literal agree too.

A first prototype pickled the constants with their order. It left modules wrong, and a constant could become a subclass, which `SET_UPDATE`
copies by slot and not by `__iter__`. Of 3,000 literals of 3 to 89 strings, about 1,800 differed between source and bytecode, and none does
after the move, with Python 3.11, 3.12 and 3.13.

**What remains.** The hashes differ on a cluster without `ptrace`, and for members that hash by address: objects without `__hash__`, and
`None` before Python 3.12. No valid table then has the client's slots, and the same holds for every set that a function builds from them.
A refusal could spare membership tests, but not `for name in {None, "up"}` with outputs that are labelled by name, which is correct and ran at
188a457. Nothing in an output shows that it depends on the order. A module that the client has not imported has no order to send; all
executors compile it from its source, while the client may later load its bytecode. Importing it for the submission would run its top level in
the user's process.

**Tests.** tests/unit/test_set_literals.py, with an expected failure for that module, and one for addresses in tests/unit/test_open_analysis_bugs.py.
