# Audits of derived files stalled the leader

- **Found by:** an independent model that tested the core under load.
- **Symptom:** The leader stalled for 5 s per million of stopped readers times friend files, and for 5 s if one query had
  100,000 derived files. Beyond that, each term's first audit ended the term.
- **Cause:** An audit ran on the event loop, over one record per file and manifest. Each reader has its own manifest.
- **Fix:** Manifests that agree on a file give one record. Steps of the state machine that handle over 2,000 records run in
  a thread, and all other inputs wait for them in order.
- **Cost:** Other queries' publications and repairs wait during a large audit, as they did before.
- **Test:** `test_inventory_has_one_record_for_all_manifests_that_agree_on_a_file`,
  `test_small_steps_wait_for_a_large_one_while_the_event_loop_runs`,
  `test_audits_and_publications_are_correct_when_they_run_in_a_thread`
