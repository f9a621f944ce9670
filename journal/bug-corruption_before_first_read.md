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
- **Rejected:** Hashing in `submit`. The hash would confirm whatever the query is about to read, so it protects only
  later queries, which is what a registration is for. It would read every branch of every file before the first view.
- **Not tried:** A second model objected that servers often store a checksum of the whole file, such as XRootD's adler32
  or HTTP's `Digest`, which livehist never requests. Comparing it during a registration would find earlier corruption
  on such servers. It cannot help a query that reads only some branches, and a server without a stored value computes
  one from the corrupt file, with a further full read.
- **Test:** `test_corruption_of_an_unhashed_file_is_detected`, which is expected to fail
