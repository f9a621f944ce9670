# Baskets in another file were not part of a file's identity

- **Found by:** an independent model that tested the clients.
- **Symptom:** Replicas with different basket files were accepted, and `verify_dataset` adopted a replaced one.
- **Cause:** The revision hashed only the tree's file.
- **Fix:** Such a tree gets a second revision, from the checksums of all baskets. The content revision stays, so older
  manifests and friends still match.
- **Cost:** A registration always reads such a tree again, since its stamp does not cover the other file.
- **Test:** `tests/unit/events/test_content_identity.py`
