# Open: corruption that precedes a file's first hash

- **Found by:** the models that wrote the reader, and an independent one that listed the promises.
- **Symptom:** A query on an unregistered file over 16 MiB, or on one whose hash was deferred, is complete with the
  values that the corrupt bytes decode to.
- **Cause:** Detection needs a checksum from before the corruption. The file has one only if its writer stored it.
  Its server may have another.
- **What is checked:** Every such checksum. Of 2,000 random bit flips in one compressed basket of floats, none gave
  wrong values with zlib, LZMA or LZ4. With zstd 1,927 did, since ROOT and uproot write it without a checksum; neither has an
  uncompressed basket. The checksums of RNTuple and Parquet pages are verified where they exist.
- **No fix exists** without any earlier checksum. The corrupt file is a valid file with other values, from which ROOT reads those too.
- **Tried:** Hashing in `submit` (`ScanDepth.CONTENT` in `ClusterScan.resolve_files`), on uncompressed files of 200 MB with 50
  branches, whose HTTP server changed one value and kept its ETag:

  | Query of one branch | Without hashing | With hashing |
  | --- | --- | --- |
  | First, of a corrupt file | Wrong sum, 5.3 MB read | The same wrong sum, 209.9 MB read |
  | First, with `max_events=1000` | 2.1 MB read | 206.7 MB read |
  | Second, of a file that became corrupt in between | Wrong sum | Incomplete |

  The hash confirms whatever the query is about to read, so it protects only later queries, which is what a registration
  is for. Without one, nothing has confirmed a content, and the result equals a single-machine run on the present file.
  The change was undone as worse than the bug: every `Runner` call names unregistered files, and a trial of 1,000 events on a fileset
  of 40 TB would first transfer all of it.
- **Tried:** A second model objected that servers often store a checksum of the whole file. On XRootD 5.5.3, the default
  configuration refuses the query. With `xrootd.chksum adler32`, and equal sizes and modification times:

  | File | The server's checksum |
  | --- | --- |
  | Corrupt before anyone asked | Matches, since the server computes it then, with a further full read |
  | Corrupt after it was stored | Differs |
  | Validly rewritten after it was stored | Differs too |

  The answer does not say when it was computed. So a match proves nothing, and a refusal on a difference would reject
  an intact file that `cp -p` has overwritten, which a refresh must accept. HTTP's `Digest` has no date either. A query that
  reads only some branches could not compare it at all.
- **Test:** `test_corruption_of_an_unhashed_file_is_detected`, which is expected to fail
