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

## Corrections that an edit does not load again

Objects that outlive a query would carry one query's state into the next. Files do not: a private mapping gives each executor the same bytes, and copies only the pages that it writes.

- **Arrays** from 32 KiB on are pickled out of band (format 8). The client hashes them in place, and an executor maps the pieces side by side. The files also serve as the snapshot from which
  written pages are restored, so nothing is copied.
- **`np.load` of a shipped .npy file** from 1 MiB on returns such a mapping too. numpy's own result does not own its memory either.
- **A correctionlib set** pickles its text as such a buffer, and a shipped JSON file is mapped. The worker keeps, per user and digest, the set's names and the corrections that were used. A later query parses only those.

`python -m benchmarks.corrections`: seconds from `submit` to the result of an edited one-file trial, on one worker of a loaded machine. Without corrections it takes 0.065 s.

| Corrections | Before | After |
| --- | --- | --- |
| 124 MB of arrays in the script | 0.42 | 0.07 to 0.10 |
| 1 GB of arrays in the script | About 3, from the table above | 0.12 |
| 124 MB of correctionlib JSON, loaded by the script | 0.80 | 0.09 to 0.12 |
| The same, loaded by a module | 1.00, of which 0.76 on the worker | 0.19, of which 0.07 on the worker; up to 0.34 while the client's checks copied the text twice |
| 124 MB of arrays that a module loads with `np.load` | 0.22 to 0.49 | 0.11 to 0.15; 0.17 with 1 GB |

**What remains.** A module's top level runs in every executor, so it reads files of other formats again, such as .npz and ROOT. The client still hashes every array for each edit.

**Tests.** tests/unit/analysis_state/test_mapped_arrays.py and tests/unit/executor/test_correction_cache.py.
