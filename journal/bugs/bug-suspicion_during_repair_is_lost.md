# A corrupt copy stayed if it was reported during a repair of its file

- **Found by:** `test_corrupt_copy_is_replaced_after_any_read_of_it`, which failed once on an overloaded machine. That this
  race caused that failure is inferred; the unit test below forces it.
- **Symptom:** The copy stayed corrupt until the next failed read or the daily scrub.
- **Cause:** The repair's outcome marked the copy as intact, although the report was newer.
- **Fix:** Reports that arrive during a repair are applied again after it.
- **Test:** `test_copy_that_becomes_suspect_during_its_repair_is_verified_again`
