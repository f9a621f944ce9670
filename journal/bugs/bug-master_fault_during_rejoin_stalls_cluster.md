# A master's fault during another's rejoin stalls the cluster

- **Found by:** an independent model that tested the core.
- **Symptom:** If the leader is killed while a master with an empty disk is an etcd learner, no view is served until it
  returns, although two masters run.
- **Cause:** The two voters are both needed for a quorum, and so for the learner's promotion.
- **Status:** Absent with [five masters](../five-masters.md). With three, open. Before the old member's removal commits, no safe fix exists. After it, the stall
  [follows from the rule](#the-window-after-the-removal) that an empty disk catches up before it votes.

| Option | Why it was rejected |
| --- | --- |
| Add the empty member as a voter instead of a learner | It would vote before it has caught up. With a new ID after the removal, Raft permits that; the rule does not. |
| Let the surviving voter force a new cluster | Before the old member's removal is committed, the survivor may lack commits that only the other two had. For the time after it, see below. |
| Serve views from the survivor without a quorum | The survivor's state may be older than a view that a client has seen, [also after that removal](#serving-saved-views-without-a-quorum). |

In the first part of the window, two of three disks are unavailable, and no rule can serve without risking a regression.

## The attempt at a fenced recovery

An independent model pointed out that once the removal has committed, every commit needs both voters, A and B, so either
could continue alone. Two prototypes ran on etcd 3.4.23, with A leading and C rejoining.

| Experiment | Result |
| --- | --- |
| A is paused with six writes in flight, B is forced, and A resumes 0 to 2 s later | In 12 runs A acknowledged none, and exited. The feared divergence was not seen, though nothing in etcd rules it out: both logs get other entries with equal terms and indexes. |
| B stops just after it has acknowledged C's promotion. A and C commit a write and stop. B is forced. | The confirmed write was lost in 6 of 6 runs. In each, C's `state.json` still said `learner`. |

So "C is a learner" is no fence: neither survivor's phase shows whether the promotion has taken effect. A safe protocol
would have to stop both etcd processes and compare their logs, hide B from A until A's removal is applied, and
confirm nothing until C has a second copy. It would also need an arbiter, since a cut link looks to A and to B like the
other's death, and only one may continue. The only candidate is C. Before it has caught up, that is the vote of an empty disk,
and it would have to survive C's next loss of its disk. Naming one survivor in advance needs no vote, but stalls when that one fails.

The gain would be small. From the removal to the promotion took 0.1 to 0.2 s in those runs, with a small database. The part
that no protocol can serve lasts from the loss of the disk until its master runs again.

## The independent check

A second model agreed with leaving this open, and made three objections:

- A voter with a new ID is safe in Raft. In its one run on plain etcd, B and an empty C kept every write and committed without A.
- C could probably arbitrate if its decision were bound to its new disk's ID. Nobody has tested that.
- With a large database, the time from the removal to the promotion is longer than measured here.

## The window after the removal

Let the members exchange state only through etcd's Raft, and let C not vote before it has caught up. Suppose that A fails after
the removal and before C has caught up.

1. B must not continue by its own decision in every such case, unless A never may. A cut link looks to each like the other's
   failure, and both would commit. So one of the two failures stalls the cluster unless a third party decides, and that is a vote of C.
2. C must therefore catch up first. Raft sends entries and snapshots only from a leader.
3. A has failed, and B becomes or stays the leader only with the vote or the acknowledgements of C.

So the vote and the catching up each wait for the other, whether C was added as a learner or as a voter. Binding C's decision to
its disk's ID would make that vote safe, but it would still be the vote of an empty disk.

Only a transfer outside Raft breaks the cycle: add C as a voter, and start its etcd only on a copy of B's log and database with
a rewritten member ID. That would be the path of every rejoin, since a running voter cannot be kept from voting. A consistent copy
needs B to stop, so every rejoin would lose the quorum for about 2 s, to protect the 1.6 to 2.2 s from the removal to the promotion
against a rare fault. It was not built. The window before the removal, which has no fix, would remain.

What could be shortened is [the recovery once the second master is back](bug-views_lag_after_quorum_returns.md).

- **Test:** `test_voter_and_learner_answer_without_the_other_voter`, a strict expected failure. It refuses the promotion until A's
  etcd has exited. It had allowed it while A was still being killed, and so could pass by chance.

## Serving saved views without a quorum

An independent model confirmed the argument above for commits, and judged it safe for B to serve the views that were saved before
A's failure. The script asks only for such a view. That path was designed, and rejected for this history:

1. C is a learner. A leads etcd, and sends commit n to B, which acknowledges it.
2. A applies n, and shows view n to a client. The link to B fails before B hears that n is committed, and then A fails.
3. B has n in its log, but applies only what it knows to be committed. Without a quorum it learns nothing more, so a local read gives n − 1.

If B serves n − 1, a second client sees less coverage than the first has seen, and the packets of n stay unseen for the whole stall.
Both halves of P3 then break, where a stall breaks one. B cannot exclude this history through etcd's interface: it can only see that its log
has entries beyond the applied ones, and must then refuse. The same holds for the fence. C's promotion may be among those entries, after
which A and C can commit without B, as in the second experiment above. A token's revocation may be among them too.

So a safe read path would answer only if B had happened to apply its whole log, and only if B or C had the view's blob, which may
have been on A and on C's lost disk. It might pass the script without keeping the promise. Keeping it would take a parser for
etcd's write-ahead log, and views from entries that are not known to be committed. Every stall that began before the removal would remain,
and no query would advance in any of them.

This is an argument from Raft's rules; no read path was built or run.
