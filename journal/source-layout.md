# Layout, names and deletions after 0b0f531

## Problem

`outputs/` had 44 modules in one directory and `events/` 35. "Run" meant an executor's call, consecutive baskets, sorted keys and
consecutive chunks; "segment" had eight meanings, and the executor's messages said "packet" for a run.

## Choices

- Modules that define public names (`outputs/column.py`, `extrema.py`, `derived.py`, `user_instances.py`, `events/run_sums.py`) stay
  where they are. Stored analyses are pickles that name them. The alternative, a table of old names in the unpickler, would grow with
  every release, and would not help users' own pickles. Node classes keep their names, which are their stored tags; their
  fields are positional, so those could be renamed.
- A run is one call of an executor, and a segment one part of a large array. The others became block range, key block, span,
  fragment, extent, archive volume, record, element, log file and burst.
- A global rename of `list_ranges` also hit two functions that list entry ranges. Types and tests passed; a reader found it.

## Deletions that were tried

| Candidate | Finding | Outcome |
| --- | --- | --- |
| Two fork clients | The reader pool's was synchronous, the scanners' asynchronous only to start a process. | One, 30 lines fewer |
| One interpreter for `draw` and aliases | Comparisons, conditions, integer types, indexing and errors all differ, so hooks would replace the shared cases line for line. | Only the operator table is shared. |
| The fast path of awkward's ufunc entry | The light query takes 16.3 instead of 12.2 CPU ms without it on 40,000 events, and 31.2 instead of 25.9 on 100,000 (medians of nine alternating series, busy machine). The ablation on NanoEvents had found no gain. | Kept |
| The fast path of `ak.Array.__init__` | 13.5 against 12.2 ms, and 24.6 against 25.9: noise. But it saves 13 µs per array, about 2% of two public analyses. | Kept |
| Dead code | vulture, unpassed parameters and equal function bodies gave two unread bitmaps and a constant. | Deleted |

So the source does not shrink by searching for copies: what grew is features.

A second search after a3e04bf5 agreed. The runs of five or more equal lines in the source are imports, signatures of protocols and field
lists, and what vulture lists is called by a library or by name. One benchmark, `live_page.py` (308934ba), had no reader and was deleted.

## Splits after a3e04bf5

| Before | After |
| --- | --- |
| `ClusterScan`, 566 lines | `scan_sites.py`, `pattern_matcher.py`, `file_describer.py`, and the requests in `cluster_scan.py`: 72 lines more |
| `build_bundle`, 117 lines with 31 positional fields | Named stages and keywords. Three sample bundles have the same digests. |
| Readers of old analyses, catalog entries, cluster IDs, fileset entries and generated configurations in the main paths | `migrations/`. The executor asks `select_legacy_rules` once. |

Three kinds of branch on a version stay in the main paths. A plan's version selects a rule of the planner, and has no stored form to convert.
`partial_codec.py` has three conditions inside its one pass over the bytes. SQLite's schema and the external etcd's disk IDs are upgraded by the code that opens them.

## A fault found on the way

A test of URL scans failed once under load. After a crash the tasks are repeated one at a time, but the thread pool began the next
task before the previous result was sent, so a healthy file got the next file's crash. The repetition now uses no pool.
