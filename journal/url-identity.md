# Identity, checksums and names of files at URLs

## Problem

A URL's revision was a hash of the server's validators, and its index had no checksums. With four bytes changed between
the fingerprint's samples, a sum was 3,000,000 instead of 2,000,000, the query was complete, and `verify` was silent.
The same file passed as a replica of the intact one.

Hashing a URL like a path fixes that under a storage root, whose index directory keeps the result. A URL outside the
roots has no such directory, so its checksums need another way to the executors.

## Options

Only the last was built. The figures of the others are estimates for a 2 GB file with 150,000 baskets.

| Option | Cost |
| --- | --- |
| Each executor hashes the file, as for a path without an index | 2 GB per executor, to read about 10 MB |
| 1,024 segment checksums in the manifest | Every read grows to 2 MB |
| All basket checksums in the manifest | 1.2 MB in the record that travels with each chunk |
| The masters store the index as a blob, and workers fetch it through the artifact caches | 5 MB on the masters' disks |

The index remains a cache: an executor that cannot fetch it takes the first option. That hid a defect in the first
version, where the blob collector deleted the indexes within seconds and every answer was still right.

## Measurement

One file of 203 MB with 200 branches, on a loopback HTTP server that delays each response by 40 ms. The query reads one
branch. Three alternating runs on a loaded machine.

| Step | Before | After |
| --- | --- | --- |
| Registration | 1.4 to 1.5 s, 1.4 MB | 2.3 to 2.6 s, 205 MB |
| Refresh | 1.3 to 1.4 s, 1.4 MB | 0.9 to 1.1 s, under 0.1 MB |
| First query | 1.0 s, 2.4 MB | 0.6 s, 1.0 MB |

On a real link the registration takes the file's size over the bandwidth. The hasher reads 32 MiB ahead in four parallel
requests. The query gains because executors no longer parse the file. The refresh gains because the manifest has the stamp.

`revisions`, `index_digest` and the checksums may each be empty, so they can be computed after a registration.

## Reads that are not in the index

pyarrow and uproot choose their own ranges, so basket checksums do not cover them, at a path either. A file with such
columns gets a 4-byte checksum per 32 KiB, computed in the hashing pass, and those reads are widened to whole segments.

## Credentials

No list of secret parameter names is complete, so a name keeps no parameter, and no user information. Only `replicas`
has the whole URL, and clients receive manifests without it. Redacting names only for other users was rejected: the
chunk order is a hash of the names, and a client needs the same order to translate a coverage bitmap.
