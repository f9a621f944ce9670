# NanoEvents over the indexed reader

On files with 1,000 branches, tuned coffea spends about 0.36 s of one core per file on ADL Q1, nearly all of it before
the processor starts. Its public `from_preloaded` reads every column, so the adapter uses the private source mapping.

The adapter takes branch forms from the basket index, applies the schema once per distinct set of branches, and builds
a collection's virtual arrays on first use. Together these give 8 ms per file on Q1, including submission; they were
not measured separately. docs/user/coffea.md has the comparison.

- The reader's lazy record applies an event selection to a whole field. For NanoEvents, a field is a collection, and
  `events[mask].HLT.IsoMu24` would read every trigger. The adapter keeps awkward's own lazy selection instead.
- Assigning a field builds the virtual arrays of all collections. That processor is still 12 times faster than
  coffea, so it has no special path.
- The first Delphes test failed with `KeyError: 'Mass'`, which looked like a missing branch in the index. coffea itself
  fails in the same way: the public file's tracks have no mass. The test uses a subclass without the Track mixin on
  both sides.
