# The number in `URL#n` was taken to identify a file

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** With `download?file=1` to `download?file=10`, file 10 got the friend of file 2, and one query's coverage
  selected other files in the next.
- **Cause:** Names omit the parameters, and the number was the URL's sorted position in one scan.
- **Fix:** Friends are paired by the whole URL, and the name ends with a part of the file's fingerprint. A hash of the
  parameters would allow guesses at a secret, and would change with each renewed token.
- **Cost:** Such files get other names, and so another sequential order, at their next scan.
- **Test:** the last two tests of `tests/unit/test_attached_friends.py`
