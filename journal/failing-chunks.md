# Failing chunks

## Problem

One chunk that raises ended a query of hours, and its file was often on a disk that the analyst could not read. After the
fix, everything ran again.

## Decisions

- **A skipped chunk is a missing range.** Coverage, `resume()` and the marks in exports then apply as they do to an
  unreachable file. Only an exception from inside the analysis is skipped: one from the merge may have left a part of the outputs.
- **The query ends early at 20 chunks and 90%.** Failures are fast and arrive first, so running chunks count as successes,
  and the failures must be spread over the data sets. Otherwise a bug that affects only the first data set would end the query.
- **The debugger reads through the leader.** A loopback HTTP server relays ranges, so the ordinary reader, friends and
  lazy branches work unchanged. Downloading the file would move gigabytes, and recording the chunk's columns would leave
  the other branches unreadable at the prompt.
- **New code is checked by two temporary queries** over a sample of the saved chunks, with the old and the new version.
  The saved total has no outputs per chunk to compare with. A sample proves nothing, so the result stays marked as mixed.

## What failed

pdb checks every file in `linecache`. With a cold numba cache, that has the kernels' source under relative paths, and
the lookup was refused as an unshipped file. An executor now drops such entries when it enters its working directory.
