# Two rebooted masters wait for the third

- **Found by:** an independent model that tested the core.
- **Symptom:** After all three masters lose power and two boot again, nothing is served until the third returns or an
  operator creates `etcd/disk-is-current`.
- **Cause:** After a reboot, a disk may be a restored block-level snapshot, and such a disk needs both peers.
- **Status:** Open with three masters; [five](../five-masters.md) continue. No safe fix exists within the failure model, which lets a node return with an old disk.

Take two histories that end with A and B rebooted and C down. In the first, all three stopped at commit n. In the second,
A stopped at n, B and C confirmed n + 1, and B was then restored to its snapshot at n. A and B have the same bytes in both
histories, and neither can reach C, so any rule does the same in both. If it serves, it undoes a confirmed commit in the
second. Only evidence from outside the two disks separates them, which is what the operator's file supplies. Sub-masters
and clients could hold such evidence, but need not be running either.

- **Test:** `test_two_rebooted_masters_start_without_the_third`, expected to fail.
