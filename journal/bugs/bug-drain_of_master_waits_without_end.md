# The drain of a master waited without end

- **Found by:** a model that compared each wait of a drain with the demand that it ends.
- **Symptom:** While another master stayed down, `drain` neither returned nor said why.
- **Cause:** That wait was meant for a peer that restarts, and had no limit.
- **Fix:** It fails with the cause after 5 minutes in which no peer has regained its vote, and no missing blob has arrived.
- **Cost:** A rolling restart with a slower reboot must repeat the command.
- **Test:** `tests/unit/test_drain_of_master.py`.
