# A filtered cluster page missed a short query for 10 s

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** A query that started and ended between two polls was in no list.
- **Cause:** The cached search was repeated only if a poll had seen a matching query while it was active.
- **Fix:** It is also repeated when the matching ended queries of the unfiltered listing change.
- **Cost:** A filtered page requests that listing each second, as an unfiltered one does.
- **Test:** `test_filtered_cluster_page_lists_a_query_that_no_poll_saw_running`.
