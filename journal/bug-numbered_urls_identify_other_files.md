# The number in `URL#n` was taken to identify a file

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** With `download?file=1` to `download?file=10`, file 10 got the friend of file 2, and one query's coverage
  selected other files in the next.
- **Cause:** Names omit the parameters, and the number is the URL's sorted position in one scan.
- **Fix:** Friends are paired by the whole URL. Event ranges with such a name are refused for unregistered files; an
  entry list also has the content's key, which is compared. Naming the files by a hash was rejected, since stored data
  sets and the documented names would change.
- **Test:** `test_numbered_urls_are_paired_by_their_parameters`,
  `test_urls_that_differ_only_in_parameters_get_distinct_names`
