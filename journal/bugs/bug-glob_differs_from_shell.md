# Globs selected other files than a shell

- **Found by:** an independent model that tested the clients.
- **Symptom:** `[^1]` selected the excluded file, `link/..` led to the link's own parent, and wildcards skipped links to
  an ancestor or to a storage root.
- **Cause:** `fnmatch` has no `^` or character classes, `..` was removed as text, links to ancestors were filtered from
  every listing, and links above a root were resolved only if spelled out.
- **Fix:** `events.wildcards` translates bracket expressions and resolves `..` on the file system. Only `**` skips links
  to ancestors. A wildcard above a root is expanded on the file system, and each match is looked up under the roots.
- **Test:** `tests/unit/events/test_shell_globs.py` compares 500 seeded globs with bash;
  `tests/cluster/test_complete_listings.py`
