# Three faults that were found by reading the leader's code

- **Found by:** an independent model that tested the core under load. It wrote no scripts for these; the tests reproduce them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Just after a failover, a master's drain could end before the others had its blobs. | The leader had not listed them, so none seemed to be missing. | The drain waits for that listing, unless the store is unavailable. | `test_master_is_not_drained_before_its_blobs_are_listed` |
| After a restore, an old handle's `get_info()` returned its old status. | The handle discards older answers. | An answer that is older than the handle was before the request raises the error of `get_view`. | `test_get_info_refuses_an_answer_that_is_older_than_the_handle` |
| A URL was called missing although one site could read it. | That site had once failed to start the job, and so no longer counted as a reader. | If a job reads URLs or friends, such sites count again, once, before the final retry. If they still fail, `unavailable_timeout` passes twice. | `test_recovered_site_is_asked_for_a_url_before_it_is_called_missing` |

A fourth lead is unchanged, since it costs only time: a large site that cannot start a small query holds it until each of its
workers has failed, which is 60 s and a few more attempts.
