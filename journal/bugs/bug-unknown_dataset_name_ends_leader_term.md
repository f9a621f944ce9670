# Suggestions for an unknown name ended the term

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** Eight lookups of unregistered names among 4,000 blocked the leader until it lost its lease.
- **Cause:** `difflib` compared the name with every entry, on the event loop.
- **Fix:** Only the eight names with the closest prefix, and the eight with the closest suffix, are compared.
- **Cost:** In a large catalog, a name with mistakes near both ends may get no suggestion.
- **Test:** `test_unknown_name_is_compared_with_few_names_and_still_gets_a_suggestion`
