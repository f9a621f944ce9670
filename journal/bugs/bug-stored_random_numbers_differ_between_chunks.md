# Random numbers that the first call stored differed between chunks

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** Each chunk drew its own toy parameters, where a single process draws them once.

**Cause.** Every chunk is a first call.

**Fix.** It is refused. If a chunk draws numbers and changes state, a half of it runs as a first call with several seeds, and later calls
follow on both halves. An entry is refused if it depends on that seed, no later call modifies it, and exchanging it for that of another
seed changes a later output. A stored generator, a memo of each chunk and an accumulator are modified later. A running maximum survives a
probe by chance, so an entry must survive 15. Only an executor's first such chunk of each data set is probed.

**Cost.** Three to eight calls on halves of one chunk, and a repetition of it, per executor and data set, for an analysis that does both.
A first version hashed every changed entry. For a processor that keeps `self.events`, that read all columns, and took 2.7 s per call.

**Test.** tests/unit/test_stored_random_numbers.py.
