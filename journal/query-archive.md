# Failover of an old cluster

**Problem.** A new leader read and decoded every retained query before it answered. Test clusters live for minutes, so
no fault run showed the cost. 300 analysts with 22 queries a day leave 200,000 in the default 30 days.
`benchmarks.retained_queries` builds that state on SQLite; etcd's JSON gateway would be slower, and a leader that blocks
its event loop for 3 s loses its lease. Deleting one query also searched all others for its code.

| Option | Verdict |
| --- | --- |
| Load running queries first, and the rest in the background | Not built: memory and etcd's size still grow, and a rejoining member copies the whole database. |
| A summary key per query, with records read on demand | Not built: the same for etcd, and 200,000 keys to read after each failover. |
| Segments of records in blobs, with their IDs in one key each | Chosen. A repeated submission is recognized without reading a blob. |

A query that is accessed moves back to the metadata store, and leaves its segment's ID list in the same transaction.
Letting the newer copy shadow the older one was rejected: with unequal clocks the newer one could expire first.

| 200,000 queries | Before | With the archive |
| --- | --- | --- |
| From listening to the first answer, 3 starts | 16.8 s (13.6 to 22.4) | 0.98 s (0.94 to 0.98) |
| Peak memory | 2,325 MB | 304 MB |
| Result of an old query | 5 ms | 8 ms |
| Slowest of about 3,000 one-file queries | 1.03 s | 0.74 s |

The two versions ran one after the other, not alternately.

**Blob maintenance** then remained. It rebuilt the set of all referenced names in every round, and compared whole
listings in one step. Archived names are now a separate collection that a round only tests for membership, and listings
are handled in slices. Longest pause of the event loop, with three in-memory stores:

| Blobs | Before | After |
| --- | --- | --- |
| 400,000 | 0.37 s | under 0.1 s |
| 2,000,000 | 2.6 s | 0.34 s |

A listing of over 1.3 million names would also have exceeded the 64 MiB limit of a message, so it is now a payload.

**A mistake.** The first version started maintenance only after reading every segment's names, and failed a listing at an
unreadable segment. An independent check showed that one lost blob then stopped collection, repair and listings for up
to 30 days. An unread segment now protects the blobs of its term and earlier ones instead.
