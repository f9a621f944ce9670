# A set literal in a function can have another order (open)

**Found by** an independent model that tested the fixes of script state.

**Symptom.** One in ten literals such as `{"ee", "mumu", "emu"}` iterates otherwise on workers, despite [the equal
secret](client-hash-secret.md). `set([...])` does not.

**Cause.** A literal is a `frozenset` constant. CPython builds it again when a code object interns its strings, and each rebuild can reorder
colliding members. Plain Python differs in the same way between a module's source and its bytecode file.

**Fix.** None yet. Pickling a script's constants with their order, and interning their members first, made all of 200 literals in a script
agree. It left 17 of 200 wrong in a module, whose constants would have to come from the client's live code objects. It was not kept, since a
constant could then become a subclass, and numba's handling of that was not tested.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
