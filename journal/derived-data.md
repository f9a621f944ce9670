# Derived data

## Problem

An analysis that wrote its own files left the rows of every attempt on disk: a stopped query that covered 3.0 million
events left 7.3 million rows. Returning the rows as a `Column` was exact, but sent them through the master.

## Decisions

**References in the partial.** A file is immutable and belongs to one attempt. The worker adds its reference to
`Partial.derived` once two nodes have fsynced it, so the existing commit selects the attempt. The references are outside
the output tree: an executor could forge them there, and every view would carry them.

**Each node's store is a storage root.** Locality, replica fallback and remote reads then apply to skims unchanged.

**Friends and entries go into the query's own manifest.** That pins them. Plans, failover and `resume()` needed no new
state. A chunk is still placed by its main file alone, and the worker looks up the servers of its friends.

**Combine before publishing.** Combining in the background would return sooner. But it would change a data set's chunks
and content keys after users have seen it, which invalidates a friend computed meanwhile. Only neighbors in sequential
order are combined, even across sites, so the order of rows does not depend on the schedule. Executors do the work,
because the files come from user code and must be parsed in a sandbox. A group that fails twice stays uncombined.

**Reconciliation instead of tombstones.** The leader never learns the names of lost attempts, so it has to list the
stores anyway. The same comparison restores lost copies.

## What failed

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator | Store calls probed the server, as scans do. A silently lost response then blocked for an hour. | The transport's keep-alive |
| Simulator | A draining worker reports 0 slots, and the publisher divided by that. | Skip it |
| Benchmark | A data set that was published and deleted between two checks kept its files for 5 minutes. | Commits mark the query for a sweep |
| Test | Parts were grouped by `schema_key`, which differs if an RNTuple column is empty. | Group by names and types |
| Reading | Nodes that shared a `derived_directory` would have deleted each other's files. | A subdirectory per node |
| Profile | Indexing an RNTuple of 1,500 fields took 3.9 s, 82% of it in uproot's quadratic search for subfields. | One pass |

uproot's creation of a TTree is quadratic too, 6 s for 1,500 branches. That remains.

## Speed

`benchmarks/skims.py`: 16 files, 52% of their events, 90 branches, zstd level 2, 4 slots, on a busy machine. The target
was twice the rate of RDataFrame's `Snapshot`; the result is 1.4 times (6.4 s against 9.0 s).

| Change | Gain by itself |
| --- | --- |
| Compress equal pages once (every branch of a collection repeats its offsets) | 338 to 96 zstd calls for a chunk of 174 branches, whose fillers repeat too |
| Store equal pages once | 391 MB to 333 MB; ROOT writes 263 MB |

The profile of that 174-branch chunk, after the first change: 30% decompression of the input, 15% compression, and the
rest spread over selection, copies and uproot. Slots were off the CPU for 14 to 24% of their time, which includes the wait
for a run's last fsync and copy. Not tried: freeing the slot during that wait, and split column encodings, which uproot
does not write.

Two measurements misled. With the generator's filler branches, ROOT's file was 3.4 times smaller, since the fillers are
equal and it stored them once. While the benchmark sampled every process's PSS each second, livehist took 10.3 s.
