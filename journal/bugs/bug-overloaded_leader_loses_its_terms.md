# Overloaded leaders lost their terms in turn

- **Found by:** the model that ran the long fault test on five cores: a term ended every 15 s, for 20 minutes.
- **Reproduced** with the same 18 workers on four cores, with every slow call to etcd logged. Before any fault, two terms ended
  within 15 s. The followers' reads took 0.5 s throughout, so neither etcd nor the WAN emulator was the cause, as had been assumed.
- **Cause:** One iteration of the leader's event loop took up to 1.5 s, and calls to etcd time out after 1 to 4 s. A timeout
  closes the connection. A new one needs several iterations for its TLS handshake, so it timed out too. After 8 s of that
  the term ended, and the successor met the same load with its results still to read.
- **Fix:** The timeout counts an iteration of the event loop as 0.1 s at most. In a repetition of 10 minutes, with under a tenth
  of a core for the leader, one term lasted 3.5 minutes, and none ended for that reason. Three ended by injected faults or
  drains. Two ended because connecting to the other masters had timed out, so that timeout is now counted in the same way.
- **Cost:** An overloaded leader needs longer to leave a silent etcd member. A leader whose event loop stalls for 5 s, or whose
  renewals get no CPU time for 3 s, still loses its term, as it must.
- **Test:** `test_delays_of_the_event_loop_do_not_count_against_etcd`
