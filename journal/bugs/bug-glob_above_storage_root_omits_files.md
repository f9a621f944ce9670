# A wildcard above a storage root lost its other matches

- **Found by:** an independent model that tested the clients.
- **Symptom:** `root://host//store/*/dy/*.root` gave only the files under the root `/store/mc`.
- **Cause:** A pattern with any match under a root was not expanded anywhere else.
- **Fix:** The root's listing reports such a pattern. A URL is then expanded at its server, and its other matches become
  files under no root. A path that matches a file under no root is refused.
- **Test:** `tests/cluster/test_complete_listings.py`
