# Large records delayed a failover by several terms

- **Found by:** an independent model that reviewed the design.
- **Symptom:** With 30 queries of 3 MB of metadata each, no leader served for 18 to 36 s.
- **Cause:** Pages had 5,000 keys whatever their size, and etcd sends nothing until it has encoded a page. Each
  definition also had its metadata twice.
- **Fix:** Pages start at 8 keys and grow to about 4 MiB; a page that fails is smaller in the next attempt. New
  definitions have one copy of the metadata.
- **Cost:** Two more round trips to load more than 264 records of one kind.
- **Test:** `test_pages_of_etcd_are_bounded_in_bytes`
