# A growing friend failed if all copies of a reused file were lost

- **Found by:** reading the source.
- **Cause:** A reused file combines several chunks, but has the rank of the first. Only that one ran again, and gave too few rows.
- **Fix:** Every chunk that overlaps the file runs again, and so does each that shares another file with one of them.
- **Tests:** `test_growing_friend_recomputes_the_chunks_of_a_lost_reused_file`, `tests/unit/master/test_lost_parts.py`.
