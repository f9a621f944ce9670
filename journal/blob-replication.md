# Blob replication and garbage collection

**Problem.** A running query replaces a blob of 24 to 200 MB every second, and both peers share the leader's uplink.
100,000 other blobs may be retained.

**One peer or both.** 24 MB over real TCP through one 1 Gbit/s token bucket, without disks, six alternating runs. The
roofline is 192 ms.

| Policy | Time to a majority | Uplink bytes |
| --- | --- | --- |
| Both peers at once | 309 to 386 ms | 48 MB |
| A preferred peer, hedged when late (chosen above 256 KiB) | 193 to 208 ms | 24 MB |

The price is that a blob has two copies for its first 10 s, and that a new leader may have to fetch it. It probes both
peers and transfers from the first that answers, so a dead leader costs no timeout.

**A failure.** The first hedge delay was derived from the duration of whole puts, hedge delay included. With a stalled
local disk each put took 30% longer than the last: 20 puts took 500 s of virtual time. The estimate now excludes the
delay, and both peers are used at once while the local disk is the slowest. The same puts take under 2 s.

**Maintenance cost** with 100,000 blobs on in-memory stores and one replaced per second, without the caller's cost of
listing its references:

| Version | CPU per second |
| --- | --- |
| Inventories at the leader, a count per second, rare listings, a collection per second | 29 ms |
| A collection interval that grows with the number of blobs (4 s here) | 13 ms |

A listing per second, about 5 MB per peer, was not built. Stale listings are harmless, since they only propose
candidates: references and protected names are read in one step of the event loop, just before the fenced commit.

**The local store** is at the disk's limit: 111 ms for 24 MB against 106 ms for a bare write and fsync, of which XXH3
takes 2.5 ms. A 4 kB write takes 1.6 ms against 0.74 ms, since the directory needs a second fsync; the aim was 1 ms. An
append-only log would need one fsync, but also compaction, and was not built. The event loop never paused for more than
4 ms during 200 MB reads and writes.

The cache of names first took the result of each directory scan as it was, and so listed blobs that were deleted during
the scan. Each difference is now checked under the lock.

## Scrubbing

A corrupt copy of a blob that nobody read stayed in the listing, so the leader never replaced it, and a read that failed
with EIO did not remove it either. A scrub by the leader would send every blob over the WAN. Each master therefore
verifies its own disk and moves corrupt files aside; the leader's count of blobs then triggers the ordinary repair, with
no new message. The limits of 10 MB and 20 blobs a second were chosen, not tuned: a pass over 100,000 small blobs takes
83 minutes, and one over 1 TB takes 28 hours. A sole master has no second copy, and does not scrub.
