# A set literal in a function can have another order (open)

**Found by** an independent model that tested the fixes of script state.

**Symptom.** One in ten literals such as `{"ee", "mumu", "emu"}` iterates otherwise on workers, despite [the equal
secret](client-hash-secret.md). `set([...])` does not.

**Cause.** A literal is a `frozenset` constant. CPython builds it again when a code object interns its strings, and each rebuild can reorder
colliding members. Plain Python differs in the same way between a module's source and its bytecode file.

**Fix.** None was tried. A script's constants could be pickled with their order and interned members; a module's would have to be taken from
the client's live code objects.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
