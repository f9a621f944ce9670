# With external etcd, a sole master served from an unmounted disk

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** It confirmed results whose blobs were hidden once the disk was mounted.
- **Cause:** A master without `external-etcd-id` adopted the stored ID, which is right only if peers have the blobs.
- **Fix:** A sole master without that file refuses a prefix in which a term has begun.
- **Test:** `test_store_uses_only_its_own_keys`.
