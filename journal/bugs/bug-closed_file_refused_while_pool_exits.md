# A closed file was refused while a pool exited

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** The [refusal beside a pool](bug-closed_file_refused_beside_process_pool.md) still occurred at random.
- **Cause:** An exiting fork loses its command line before its descriptors, and so looked like another program.
- **Fix:** A process without a command line is skipped too.
- **Test:** `test_closed_file_is_accepted_if_a_fork_exits_after_its_descriptors_are_listed`. It ends the fork between the
  listing of its descriptors and the read of its command line, which gives the same two answers.
