# An XRootD glob omitted a broken link

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `job*/out.root` left out a link to an unmounted disk.
- **Cause:** The server answers `stat` of a broken link with "not found".
- **Fix:** The directory's listing then decides, as for a redirector's cached answer. It has the link, whose opening
  fails the scan.
- **Test:** `test_literal_last_component_matches_a_broken_link`
