# A test's port was taken before its server started

**Found by** CI: `test_round_sums_histograms_whose_categories_differ_between_workers` failed once with
"cannot listen on metrics_port: Address already in use".

**Cause.** The test bound port 0, closed the socket, and passed the number to a sub-master that started seconds later. Any concurrent
test could get the port meanwhile. The etcd tests did the same on a loopback address of their own, where only a wildcard bind could take it.

**Fix.** Both use `reserve_port` of `tests/storage_servers.py`, which keeps the port bound. No other test closes a port before its use.

**Check.** In a network namespace with 201 ephemeral ports, a process that bound all free ports took the closed port in 10 of 10 trials,
and the reserved one in none. The product was not at fault, and the tests' assertions are unchanged.
