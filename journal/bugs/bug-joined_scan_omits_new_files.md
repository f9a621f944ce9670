# A call joined a scan that had already listed the files

- **Found by:** an independent model that tested the clients.
- **Symptom:** A registration, refresh or glob query lacked a file that existed when it was called.
- **Cause:** `ScanTable` gave equal requests one scan, which could have listed the roots before the later call began.
- **Fix:** Only a copy with the same request ID joins a scan.
- **Cost:** Equal concurrent calls scan separately.
- **Test:** `test_registration_finds_a_file_that_was_added_during_an_equal_one`. It replaces a test that asserted the
  shared scan.
