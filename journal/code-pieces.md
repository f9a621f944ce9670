# Code in pieces

**Problem.** Files were stored by content, but the analysis was one pickle. If it held 128 MB of corrections, each edit sent, stored and fetched them again. All code
went in one request, which limited its size.

| Option | Verdict |
| --- | --- |
| Divide the pickle at fixed offsets | An edit shifts every later byte. |
| Divide it by a rolling hash | Not built: it needs a compiled pass over all bytes, to find boundaries that the pickler already knows. |
| Out-of-band buffers of pickle protocol 5 | Not built: they cover arrays, but not the strings and bytes that evaluators pickle. |
| Record the pickler's large writes | Chosen. Each is the content of one string or array. |

The payloads and the opcodes between them go to separate pieces of at most 8 MiB, and a list of segments gives the pickle again. Large files are divided too. A
client uploads the missing pieces in batches before it submits, and a worker fetches them in batches. Uploads are not stored in the log; after a failover, the
client sends them again. A query can ship 2 GiB. This is version 7 of the analysis format.

Seconds from `submit` to the result, on a TLS cluster of two workers on a loaded machine:

| Corrections | First query: before, after | After an edit: before, after |
| --- | --- | --- |
| 128 MB in the analysis | 2.24, 1.33 | 2.3 and 3.0, each storing 128 MB; 0.40 and 0.36 |
| 128 MB in a file | 1.53, 1.79 | 0.09; 0.09 |
| 1 GB in the analysis | Refused, 14.5 | 3.4 and 2.9 |
| 1 GB in a file | Refused, 8.9 | 0.09 |

**What remains.** An edit still pickles and hashes the analysis's arrays in the client, which peaked at 3.1 GB for 1 GB of them, and every executor unpickles them.
Loading them once per worker needs objects that outlive a query. A table of many small objects has no payloads, and is sent again.

**Tests.** tests/cluster/test_large_code.py.
