# Slow, hung and self-verifying storage

## Deadlines

A server that needed 20 s per request was never read: each attempt was abandoned at 15 s, and XRootD's client fails a request at once if the server asks it to wait
beyond its timeout.

| Option | Result |
| --- | --- |
| A longer deadline | Not built: a hung server would then hold a chunk for minutes although it has another replica. |
| Wait while the server answers pings | Not built: a hung disk behind a running server looks the same, and HTTP has no neutral ping. |
| **Keep the first attempt open for 300 s beside the later ones, and learn the response time** | That server is read, and a failure is still reported after 45 s. |

A cache that needs minutes per file therefore relies on the query's own retries, and beyond about two minutes on a larger `unavailable_timeout`.

## A hung data server

When an open hangs after a redirection, the client does not tell where. So the second attempt asks the redirector to locate the file, pings each holder, and names the silent
ones in `tried=`. With a real redirector, two data servers in network namespaces and one of them stopped, 16 files took 17 s, and 0.4 s without the fault.
0.1.0 ended incomplete with 6 of the files missing. One run each.

## Tokens

A connection keeps the token of its login, and the client's key for connections has the login name but not the token. The name is now a hash of the token. Against XRootD 5.9.2 with
SciTokens, and tokens of 20 s that were renewed every 7 s, 0.1.0 failed after 125 s, and this read throughout the test's 170 s.

## Registration

| CPU seconds of the scanner, for one uncached file of 2 GB; single runs | Path | XRootD | HTTP |
| --- | --- | --- | --- |
| 0.1.0 | 2.5 | 4.3 | 4.5 |
| Blocks read ahead without a joined window, in a heap that is kept | 2.1 to 3.6 | 1.8 | 1.9 |
| And direct I/O | 0.65 | | |

With `verifies_checksums`, one worker on one core registered 333 sparse files of 2 GB in 7.7 s, with 1.3 MB read of each. That is one of 60 workers' share of 20,000 files. The server was on loopback, and answered
each checksum query with a constant. 60 workers were not run.

The checksum is requested at every open, and not stored beside the stamp, so an edit that keeps the stamp is refused too. The index is stored under the checksum, so a hash from
before the declaration stays valid for the data sets that have it.

Replicas with checksums of different algorithms, or on a disk, are all hashed. Computing Adler-32 while hashing the disk's replica would spare the other, but that root would
then lack an index with basket checksums; it was not built.

## Scans of many files

| Problem | Change | Gain |
| --- | --- | --- |
| On 480 workers, a site was idle for 25 to 40 s at a time, until its slowest root had hashed its 16 files. | A root postpones the rest of its batch after 3 s. A call per root would need 1,200 connections at the leader. | Progress every few seconds. The slowest root still sets the time, since every replica must be compared. |
| One random probe of the page cache chose buffered reads for a whole file, which then evicted others. | Direct I/O unless eight probes all hit | No copies or reclaim for partly cached files |
| Hashing nano took twice as long as in 0.1.0, in Python per basket. | One slice of each MiB | 1.1 to 1.2 s per file, now 0.53 to 0.58 |
| A verifying root used one site's workers. | All sites take from one queue. A root that is hashed does not, since its indexes stay at the site. | |
| A repeated query on 20,000 unregistered paths scanned each again. | The node keeps their records, and compares stamps. A root is not asked twice for the same names. | 3.5 to 4.0 s, now 1.9 to 2.0; as a glob 3.0, now 1.2 |
| Each of a query's unregistered data sets made the leader count all earlier ones toward the user's quota. | It adds to the last count. | 2,000 data sets: 17 s, now 14 (single runs). The rest is a durable blob and a scan each. |

A trial with `max_events` now opens 1, 4, 16, ... files until it has its events. The data set's size is then unknown. Counting only the opened files, as `Runner` did at first, silently misscales a result, and an extrapolation would hide
its error in `scaled_outputs`. So both raise an error. Up to 100 further files under storage roots are still opened, which keeps those attributes working for small data sets.

## Real waits and a cold cache

A redirector of XRootD 5.5 that stalls its clients for 25 s while it starts was obeyed, and the read succeeded after 25.0 s.

Through a real proxy whose origin was stopped for 130 s, a read failed after 46 s. Two remedies failed. A ping on the same connection is queued behind the request, and the first attempt cannot simply stay open, because the client's
stream times out. So a second connection asks whether the server is a live cache or proxy, and attempts then continue for up to 300 s. An open succeeded after 130 s, and a read after 146. Other servers still fail
after three attempts, since one with a hung disk also answers.

## No barrier between servers

A site answered only when all its roots had returned their batches, and a root only when all its servers had. Postponing after 3 s did not end that, since a started file must finish.

| Option | Verdict |
| --- | --- |
| A call per server | 960 connections and their probes at the leader, for every small registration too |
| The site returns at a deadline, and calls the late files postponed | Their hashing would continue, and start a second time. |
| **The leader names all unfinished batches in each call, and the site returns those that have finished** | Chosen. The site keeps only tasks, and starts any that it does not know, so a restart or a lost response needs no recovery. |

## A full checksum queue

`XrdXrootdJob` queues three times its `max` jobs, by default 12, and tells each further client to wait for 30 s. Sixty workers sent 160 at once.

| Option | Verdict |
| --- | --- |
| A fixed limit | Twelve would make 20,000 files take 170 s on a server that needs 0.1 s per lookup and has no queue. |
| A limit per node | One per node is already 80 at a large site. |
| Repeating a refused query at once | It keeps the queue full, and ignores the server's request. |
| **A window at the leader, from 12 upward** | Chosen. It doubles with each round of batches, and is halved and fixed at the first refusal. |

A timeout of 25 s makes the client report the wait of 30 s at once. The refused file goes to the end of the queue. At the window of 12, scans wait as the server asks, so a registration always ends.

| 600 files, four workers, a real server whose program takes 50 ms; one run each, at a load of 20 to 45 | Before | After |
| --- | --- | --- |
| `max 4` | 59 s | 16.5 s |
| `max 16` | 6.0 s | 3.2 s |
| `max 400` | 11.5 s | 3.0 s |

A query still asks for a checksum at each open, without such a window.
