# Connections and bulk threads under load

On 60 one-core workers under traffic, 0b0f531 had about 500 connections per full worker, each probed after 2 s of silence. TLS
handshakes were a sixth of one daemon's event loop samples. Merge threads ran ten nice levels above executors.

| Change | Outcome |
| --- | --- |
| Keep one connection per peer, and probe idle ones after 20 s (af54f04) | Not measured alone. At 9c28dfa on 480 workers, handshakes were still 12% of one event loop's samples. |
| Run merge and transfer threads at the executors' priority (7ec02d9) | Not measured alone. With flush epochs and the new order, trials' p95 beside three 22 MB queries fell from 3.06 to 0.65 s. |
| Skip large live commits while a job drains | Dropped without a usable measurement: two machines were lost before its run. |

The leader's profile suggested that decryption holds the GIL. It does not: another thread waited at most 1.8 ms during a 42 ms call.
Pipelining the leader's commit was not tried. It took 0.36 s of a 3.6 s query with 22 MB on 60 workers.
