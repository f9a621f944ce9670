# Adding a site replaced a master

**Found by** an independent model that tested operations.

**Symptom.** A repeated `init` with a third site moved the third master there. It never joined etcd, and the next
restart of another master stopped the cluster.

**Cause.** The default masters followed from the current topology alone.

**Fix.** The default is the previous masters, as long as their hosts are in the topology. Any change of the embedded
etcd's addresses is refused, that of `base_port` too, and so is any change that `masters` does not ask for.

**Test.** `test_default_masters_stay_when_sites_are_added` and `test_replacing_an_etcd_member_is_refused` in
`tests/unit/test_repeated_init.py`.
