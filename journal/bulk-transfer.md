# Moving large payloads

## Problem

The final flush sends 24 MB from each of 100 workers to one sub-master, and the roofline gives it half of the typical
query's time. Batches then cross a 40 ms, 1 Gbit/s link, where one TCP stream was known to reach 58 MB/s.

## Fan-in

`python -m benchmarks.transport`: 16 sender processes on 4 cores, 112 payloads of 24 MB, a receiver on 8 other cores
that hashes each payload. Three runs each (six of the chosen design) on a shared machine. Rows after the third change
one thing in the chosen design.

| Design | GB/s | Event loop lag, median |
| --- | --- | --- |
| Payload inside TLS frames, on the event loop | 0.24 to 0.34 | 6 to 7 ms |
| One thread per connection on `ssl.SSLSocket.recv_into` | 0.33 to 0.46 | not measured |
| **Threads, AES-GCM segments of 1 MiB, mmap buffer with huge pages** | **2.1 to 2.9** | 4 to 6 ms |
| Segments of 16 KiB | 0.15 to 0.16 | 1.2 ms |
| Segments of 256 KiB | 1.2 | 2 ms |
| No huge pages | 1.6 to 2.0 | 6 to 12 ms |
| `bytearray` buffer, which is zeroed under the GIL | 1.7 to 1.9 | 4 to 6 ms |

Threads alone gain almost nothing. `SSL_read` returns one 16 kB record, so sixteen threads hand the GIL over 1,500 times
per payload, and the rate follows the number of hand-offs, as the segment sizes show. The cipher is not the limit:
`AESGCM.encrypt_into` and `decrypt_into` ran at 8.7 GB/s on one thread and 33 GB/s on four. Kernel TLS would keep the
standard record layer, but Python 3.11 does not expose it and this kernel lacks it.

So the payload leaves the TLS record layer, and TLS carries its key. A key encrypts one payload, the nonce is the
segment index, and the sizes are inside TLS, so a changed, reordered or truncated payload fails.

Segments of 2 and 4 MiB were tried only while the machine was oversubscribed: 1.3 to 1.9 and 1.1 to 1.6 GB/s, against
1.0 to 1.8 for 1 MiB. That shows no clear gain, and each transfer holds one segment of scratch memory.

The p99 lag of the event loop is 22 to 83 ms at full rate. It is far below any lease, but its cause was not isolated.

## WAN

A TCP proxy acknowledges locally and hides window limits, so `benchmarks/packet_link.py` delays IP packets instead.
24 MB with its acknowledgement cannot take less than 232 ms, or 103 MB/s. BBR, 4 MB maximum send buffer:

| Stripes | MB/s after 1 s idle (9 calls) | On new connections (3 calls) |
| --- | --- | --- |
| 1 | 55 to 64 | 31 to 32 |
| 2 | 69 to 101 | 32 to 33 |
| **4** | **82 to 100** | 23 to 34 |
| 8 | 86 to 99 | 20 to 34 |

Two stripes reach the limit only from the third call on; eight add nothing. `SO_SNDBUF` was not used: it disables
autotuning and is capped by `net.core.wmem_max`, which is often far smaller. New connections are three times slower,
which is why large payloads have a pool of their own and idle connections do not expire. Responses are not striped.

## Reconnection

`TCP_USER_TIMEOUT` of 5 s with keepalive ends a dead connection, and a connection attempt is replaced after 2 s, before
its SYN retransmissions back off. After silent partitions of 1.5, 3.5, 8, 15 and 30 s, the first message arrived 0.53,
0.74, 1.04, 0.91 and 0.94 s after the link returned. This kernel also accepts `TCP_RTO_MAX_MS` of 1 s; older ones were
not measured.

## Plain TLS, measured again

With merging in segments and off the event loop, one thread per connection on `ssl.SSLSocket` was compared with the AES-GCM
segments again: payloads of 24 MB, senders and receiver on the same four cores, three alternating runs. A busy receiver's main
thread runs Python half of the time, as a leader's does.

| Senders, receiver | TLS, MB/s | Segments, MB/s | TLS, CPU ms per MB | Segments, CPU ms per MB |
| --- | --- | --- | --- | --- |
| 1, idle | 490 to 909 | 587 to 1,708 | 1.0 to 1.3 | 0.3 to 0.7 |
| 1, busy | 308 to 431 | 745 to 914 | 1.3 to 1.8 | 0.6 to 0.8 |
| 6, idle | 356 to 438 | 2,006 to 2,341 | 2.3 to 4.4 | 0.7 |
| 6, busy | 224 to 265 | 1,478 to 2,205 | 3.7 to 4.3 | 0.6 to 0.7 |

Six sites at 1 Gbit/s deliver 750 MB/s, three times what plain TLS can take. The segments stay, now of up to 2 MiB.
