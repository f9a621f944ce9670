# Reading with users' own credentials

A facility's storage checks each user's token. With one service token, livehist read for Bob what `xrdcp` denied him, unless the operator kept a list of
readers by hand.

## Where a credential is used

| Option | Verdict |
| --- | --- |
| In the shared readers, with `?xrd.ztn=FILE` and a login name per user | XRootD's client keys a connection by login name, which has 8 characters, and prefers `BEARER_TOKEN*` to that parameter. One mistake reads as another user, and an X.509 proxy needs a second mechanism. |
| One process per user, renewed in place | It needs an atomic update of a file that is in no file system, and open connections keep their first login. |
| **One process per credential** | A renewal is a fork, and the backends did not change. The process is confined, and `XrdSecPROTOCOL` names only what it was given, so it cannot fall back on the node's credential. |

The cost is a fork, XRootD's import and a login for each reader of each active credential. So a credential gets half as many readers as there are slots.
A first version ended all but four idle sets every 2 s, which would have ended busy users' readers between two calls.

## How it travels

Putting it into the job would have given it to executors, and pushing it with directives to every worker. Nodes instead ask their parent when they read, so
only those that read have it, and a failover needs no protocol. They ask anew for each job, since a user who has just switched tokens expects the next query
to use the new one. The followers get a copy in memory, or the query of a closed client would lose its credential at a failover.

## The cache

A cache per user would have been simplest, but popular data would be stored once per analyst. The cache is shared, and a job gets cached blocks only after
its own user has opened the file. Honest executors always did that. The daemon now enforces it, and no longer lets one user's check of a served file count for another.

A file with one replica behind `readers` and one behind users' credentials was a further hole: the second replica would have satisfied the leader's check, and the first served the bytes.

## What the real server found

The test gives the nodes a token for every directory, and compares each read with `xrdcp`. At first Alice read Bob's file over `roots://`, logged in as the
node. The executor pool rebuilt each storage root from three of its fields, which dropped `credentials`. Over HTTPS the same test passed, because the node's token was not
sent, and the retry went through the sub-master. A node that has no root with `readers` now also ignores its own credential.

Twenty renewals of credentials that are valid for 8 s, one every 2 s, caused no failed read, with tokens and with proxies.

## Cost

`python -m benchmarks.user_credentials --files 16 --slots 1`, one run on two cores of a loaded machine, so it shows no more than the order of magnitude. Seconds with a service token, and with
users' tokens: a scan 1.08 and 1.21; a new token's first small query 0.45 and 0.48; its second 0.31 and 0.32; eight new users at once 2.8 and 4.1.

On 32 idle cores, with 200 files and three runs, a scan took 0.80 to 0.84 s and 0.95 to 1.10 s: 0.1 to 0.3 s for a new token's readers and logins. The [other figures](../docs/benchmarks-scale.md#pools) differ by under 0.1 s or within their noise.
