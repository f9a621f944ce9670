# Slow, hung and self-verifying storage

## Deadlines

A server that needed 20 s per request was never read: each attempt was abandoned at 15 s, and XRootD's client fails a request at once if the server asks it to wait
beyond its timeout.

| Option | Result |
| --- | --- |
| A longer deadline | Not built: a hung server would then hold a chunk for minutes although it has another replica. |
| Wait while the server answers pings | Not built: a hung disk behind a running server looks the same, and HTTP has no neutral ping. |
| **Keep the first attempt open for 300 s beside the later ones, and learn the response time** | That server is read, and a failure is still reported after 45 s. |

A cache that needs minutes per file therefore relies on the query's own retries, and beyond about two minutes on a larger `unavailable_timeout`.

## A hung data server

When an open hangs after a redirection, the client does not tell where. So the second attempt asks the redirector to locate the file, pings each holder, and names the silent
ones in `tried=`. With a real redirector, two data servers in network namespaces and one of them stopped, 16 files took 17 s, and 0.4 s without the fault.
0.1.0 ended incomplete with 6 of the files missing. One run each.

## Tokens

A connection keeps the token of its login, and the client's key for connections has the login name but not the token. The name is now a hash of the token. Against XRootD 5.9.2 with
SciTokens, and tokens of 20 s that were renewed every 7 s, 0.1.0 failed after 125 s, and this read throughout the test's 170 s.

## Registration

| CPU seconds of the scanner, for one uncached file of 2 GB; single runs | Path | XRootD | HTTP |
| --- | --- | --- | --- |
| 0.1.0 | 2.5 | 4.3 | 4.5 |
| Blocks read ahead without a joined window, in a heap that is kept | 2.1 to 3.6 | 1.8 | 1.9 |
| And direct I/O | 0.65 | | |

With `verifies_checksums`, one worker on one core registered 333 sparse files of 2 GB in 7.7 s, with 1.3 MB read of each. That is one of 60 workers' share of 20,000 files. The server was on loopback, and answered
each checksum query with a constant. 60 workers were not run.

The checksum is requested at every open, and not stored beside the stamp, so an edit that keeps the stamp is refused too. The index is stored under the checksum, so a hash from
before the declaration stays valid for the data sets that have it.

Replicas with checksums of different algorithms, or on a disk, are all hashed. Computing Adler-32 while hashing the disk's replica would spare the other, but that root would
then lack an index with basket checksums; it was not built.

`submit(max_events=...)` still scans every file, because `dataset_sizes` counts them all. Only a `Runner` with `maxchunks` stops early: 9.5 MB instead of 240 for 30 files.
