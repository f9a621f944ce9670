# `job*/out.root` was refused at an XRootD directory of mode 711

- **Found by:** an independent model that tested the fixes of inputs. It worked at 188a457.
- **Symptom:** One such directory without the file failed the glob.
- **Cause:** The absence of a file was confirmed by a listing, to bypass a redirector's cache and to find broken links.
- **Fix:** If the listing is denied, each data server is asked for the file itself.
- **Cost:** XRootD reports a broken link as absent, so in such a directory it is no match, as at 188a457.
- **Not a bug:** A wildcard in a directory that cannot be listed, above a storage root. A server can export siblings of
  the root without their parent, so the matches cannot be known; 188a457 omitted them. The error now names the
  alternative, a pattern relative to the roots, which selects what 188a457 did.
- **Test:** `test_literal_last_component_needs_no_xrootd_listing`,
  `test_wildcard_in_an_unlistable_directory_above_the_root_names_the_alternative`
