# A module read another directory's file of the same name

**Found by** an independent model that tested analyses.

**Symptom.** A module opened the unshipped `config.json` beside itself, and got the one that was shipped from the
working directory.

**Cause.** A worker has one directory for the working directory and all import roots.

**Fix.** The client lists the shipped names for which the working directory, or the directory of a module that uses
`__file__`, has a file with other content. An access from that side is refused. Refusing the submission would have
stopped analyses that never open the second file.

**Test.** `test_file_is_not_taken_for_one_of_its_name_in_another_directory` in tests/unit/test_import_check.py.
