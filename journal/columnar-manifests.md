# Manifests as columns, and grants by reference

## The problem

A query on a million files took 7.7 s to its first packet, and the leader 2 GB. A trial on 400,000 files cost it 0.8 s each time, since
every plan sorted and hashed all `FileRecord` objects. The leader also built each granted chunk and encoded it twice, 6 µs in all. That
is 100 ms before the first grant of a 16,000-file scan, and 40% of a core at 64,000 chunks per second.

## Manifests

A manifest now has the encoded records in one buffer, and columns with all that a plan needs: the name's hash, the entry count, flags and
replicas. Loading it creates no object per file. A record is decoded only if its file has several chunks or selected entries, or when a chunk is built.

| A million files | Before | After |
| --- | --- | --- |
| Plan | 5.0 s | 0.25 s, and 0.09 s to group it by replica |
| Plan of a trial | 2 s, scaled from 400,000 files | 13 ms |
| Submission to first packet: first query; repeated; trials | 7.7 s | 0.57; 0.05; 0.05 to 0.06 s |
| The same after a restart of the master | | 0.54 s |
| The leader's memory after that restart | 2 GB | 439 MB |

The old and the new plan gave equal chunks, ranges and groups for 2,500 random inputs, with all six plan versions, limits, samples,
selections, friends, empty files and joins.

**The target of 300 MB is missed.** The manifest alone has 226 MB, of which names, fingerprints and revisions are 130 MB. Compressing blocks of
records would add about 5 µs to each granted chunk, since plans visit files in shuffled order, so we did not build it. Registration still creates
every record as an object: the leader peaks at 2.2 GB, and keeps 1 GB until it restarts.

An unstable sort with a repair of ties replaced the stable one. A plan that uses under 5% of a manifest copies its records,
because a cached trial or a pickled view would otherwise pin the whole buffer.

## Grants

| Option | Verdict |
| --- | --- |
| Each sub-master fetches the manifest and builds the plan | 226 MB over the WAN, six times, before a first packet |
| A site caches file records, and a grant has columns | Serves every plan of a data set, but a repeated query still builds each chunk at the site |
| **A site caches chunks by plan, and a grant is a bitmap** | Chosen. New chunks travel as columns with raw records: 1.3 to 2.3 µs each at the leader. |

The leader mirrors the cache instead of asking. A miss needs no protocol of its own: the site does not hold the chunk, so the leader requeues it, as after a lost
directive. Entry IDs include the leader's incarnation. With plain serial numbers, a lost directive of a new leader could have resolved a
grant against another plan's chunks. A test found that the mirror must keep counting a full entry that it has replaced.

For a repeated scan of 16,000 files, the leader now needs 20 ms until its first grants, of which 18 ms are placement. The fullest site needs 32 ms.

Jobs of one plan also share their weights and their table of where chunks can be read.

## Compressed records

The second design for the memory. `benchmarks.million_files`, one run each on shared cores:

| A million files | Before | Compressed | Also a trim of the heap 1 s after the plan |
| --- | --- | --- | --- |
| The leader after a restart and a query; its peak | 434; 434 MB | 303; 339 MB, with a trim at the plan's end | **276**; 341 MB |
| First packet then; of a repeated query | 1.12; 0.04 s | 0.58; 0.05 s | 0.49; 0.04 s |
| The leader after the registration and a query | 833 MB | 500 MB | 425 MB |

Each record is its own zstd frame with a trained dictionary of 2 kB: 92 bytes instead of 188, of which about 60 are random. A dictionary of raw samples gave 107, and one of 16 kB gave 95.
A single record takes 13 µs with a new decompressor, and releases the GIL. In batches it takes 0.6 µs, so the table now reads only batches. Manifests below 100,000 files keep their bytes.
Mapping the blob's file was not built: shuffled reads would make all of it resident.

**Registration still peaks at 2.1 GB,** since it creates each record as an object.
