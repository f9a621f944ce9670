# Shares and reserves on the masters

One user could stop the cluster in three ways: by filling the masters' disks, by taking all admission capacity, and by
delaying the leader's lease renewal. All figures below are single runs of local clusters on a shared machine.

## Disks and admission

A failed blob write ended the leader's term, and each successor adopted the same query. `user_quota_bytes` did not help,
since it is unrelated to the size of the disk.

An equal share per user needs the number of users, and wastes the space of the idle ones. The chosen rule needs neither:
a user may hold four times what remains free. It applies to the disks and to `memory_limit_bytes`.

| Design | Another user's query after 20 MB results have filled 300 MB disks |
| --- | --- |
| Share and reserve; spool files may take everything above the reserve | 0.1 s with three masters. With one, no space was available. |
| Also, a spool file takes at most a quarter of the available space | 0.1 s with one master |

A query waits for space rather than ending at once, because deletions and garbage collection free some. The first version
waited while it held the query's lock, so `cancel()` took the whole `unavailable_timeout`, 98 s. It now takes 0.1 s on a disk
that another program has filled to the last byte.

## Lease

Blob writes are bounded in the store itself, so no caller can open hundreds of TLS connections. Renewals run on their own
event loop. Publishing 400 data sets under TLS on two cores then changed no leader, with at most 103 descriptors per master.
The two changes were not measured separately.

## Storage outages

A query of 30 chunks on two slots, whose server answered with status 500, never ended: retries starved the untried chunks.

| Design | Time to `incomplete` |
| --- | --- |
| Retries back off without a maximum while some chunk has not failed | Over 55 s: each failure cost 1.6 s of retried requests |
| Also, one short attempt per request while a server is failing | 10 s, with the cluster's start |

Failing without any attempt was rejected, since one bad file would make its server's intact files count as missing.

## The leader's memory

The growth came mostly from two caches that only their size limited: finished results, up to a tenth of
`memory_limit_bytes`, and views. Their entries now expire after 15 s and 10 s. With 5.6 queries per second:

| Queries | Before | After |
| --- | --- | --- |
| 680 | 251 MiB | 98 MiB |
| 2,400 | 567 MiB | 110 MiB |
| 9,500 | 902 MiB | Not measured |
