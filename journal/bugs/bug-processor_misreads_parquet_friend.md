# NanoEvents misread the Parquet friend of a ROOT file

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** The friend's strings were empty, and its nullable columns were absent.
- **Cause:** The conversion of Parquet columns depended on the format of the main file.
- **Fix:** It depends on the file of each branch.
- **Test:** `tests/unit/test_nanoevents_friends.py`
