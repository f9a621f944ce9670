# A closed file was refused while a pool exited

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** The [refusal beside a pool](bug-closed_file_refused_beside_process_pool.md) still occurred at random.
- **Cause:** An exiting fork loses its command line before its descriptors, and so looked like another program.
- **Fix:** A process without a command line is skipped too.
- **Test:** None forces that instant of the kernel's exit path. The finder's script failed in three of three runs before the fix.
