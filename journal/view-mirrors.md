# Many watchers of one large result

**Problem.** 300 watchers of a 20 MB result need 6 GB per view, all from the leader. Their views were up to 12 s old. A submitter that watched only some outputs
then downloaded the whole result after its commit, over a new connection, for 0.7 to 1.05 s.

## Followers

| Option | Verdict |
| --- | --- |
| A follower reads the metadata and builds views from its own blobs | Not built. It would need the tokens, the permissions and a decoded total of each query, and live blobs go only to a majority. |
| A follower relays requests, and caches the contents | Not built. Its permits are for clients that cannot reach the leader, and each request would cross the WAN twice. |
| The leader assigns watchers in turn | Not built. A follower is at another site, and a hundred transfers over that link take 16 s. |
| **The leader answers, and a follower that the client has chosen sends the bytes** | Built. The leader has confirmed its term and checked the user, so a follower decides nothing. |

A client stays with a source that takes under 0.5 s, and otherwise draws one with weights of the inverse square of its last time there.

## A queue at the leader

Followers alone did not help on one machine. All transfers shared the leader, so each view arrived at the end of its wave, and with followers the watchers also waited
up to 2 s for the copy. Now 32 transfers of a query run at once, a waiting request gets the view that is newest at its turn, and a copy is awaited for 0.5 s. A slow transfer stops counting
after 0.5 s, so remote watchers cannot block the others.

`benchmarks.concurrent_results --queries 1 --watchers 300 --watch whole`, with the watchers in 20 processes on the masters' 32-core machine. The age runs from the commit to the watcher.

| Design | Machine | Masters | Age in s: median; maximum | Leader's cores |
| --- | --- | --- | --- | --- |
| No queue | Otherwise idle, but on a contended host; three runs | 1 | 4.6, 3.3, 4.3; 6.4, 4.6, 6.3 | 1.5 to 2.0 |
| No queue, followers | The same | 3 | 6.4, 5.2, 7.2; 10.3, 8.5, 13.5 | 1.9 |
| Queue | Another, with a load average of 18 from other work; one run | 1 | 0.7; 2.0 | 2.2 |
| Queue, followers | The same | 3 | 0.4; 0.9 | 1.1 |

The two machines differ, so the queue's own gain is not isolated. With it, the target of 5 s is met, and views were at most 2.1 s apart. On five shared cores, 150 watchers saturate the machine: their views
were up to 7.2 s apart, and at most 4.3 s old. No run had watchers on other machines.

## The submitter's result

A handle from `submit` that asks for some outputs now also waits for the whole result in the background, up to 100 MB. The download then overlaps the commit as it does for `result()`, and that call
needs no request. At first only `result()` used that download. `get_view()` fetched the result again, beside it, and so did the benchmarks' trials. A handle from `get_query`, such as the live page's, does not. Larger results are still fetched only on request: 500 MB took 0.8 to 1.1 s after the commit.
