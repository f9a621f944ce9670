# A slow repair made saved chunks run again after a short outage

- **Found by:** an independent model that tested a cluster of 60 workers.
- **Symptom:** Half the chunks of a site ran again, 30 s after all its nodes were back.
- **Cause:** The deadline was compared with the end of a repair, but the listings were those from its start.
- **Fix:** As in bug-slow_repair_publishes_lost_files.md.
- **Test:** `tests/unit/test_publication.py`.
