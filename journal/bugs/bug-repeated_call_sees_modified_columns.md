# A repeated call saw the columns that the first call had modified

**Found by** an independent model that tested the fast paths.

**Symptom.** An analysis scaled a column in place and also had a memo cache with an entry. The first chunk of each
executor was scaled several times, and the query was complete.

**Cause.** The test for state from a trial call repeats the analysis on one chunk. All those calls built their events
from one `ChunkColumns`, whose buffers are writable.

**Fix.** Each call after the first closes the chunk's columns and opens them again. Copying the buffers before the first
call would have charged every chunk for a rare repetition.

**Cost.** A repeated call reads and decodes its columns again.

**Test.** `test_repeated_call_gets_unmodified_columns` in tests/unit/test_in_place_changes.py.
