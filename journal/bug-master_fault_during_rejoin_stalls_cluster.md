# A master's fault during another's rejoin stalls the cluster

- **Found by:** an independent model that tested the core.
- **Symptom:** If the leader is killed while a master with an empty disk is an etcd learner, no view is served until it
  returns, although two masters run.
- **Cause:** The two voters are both needed for a quorum, and so for the learner's promotion.
- **Status:** Open. Each option gives up safety for availability.

| Option | Why it was rejected |
| --- | --- |
| Add the empty member as a voter instead of a learner | It would vote before it has caught up. |
| Let the surviving voter force a new cluster | Before the old member's removal is committed, the survivor may lack commits that only the other two had. After it, the survivor has them all, but cannot tell a dead peer from a partitioned one, and etcd's forced start keeps the cluster's ID, so that peer could return with a diverging log. |
| Serve views from the survivor without a quorum | Before that removal, the survivor's state may be older than a view that a client has seen. The script's later window would be safe for reads, but needs a second read path without a term, and would still commit nothing. It was not built. |

In the first part of the window, two of three disks are unavailable, and no rule can serve without risking a regression.

- **Test:** `test_voter_and_learner_answer_without_the_other_voter`, expected to fail.
