# Open leads

Independent models that tested the system and its fixes left these. Each was seen at most once or found by reading, has no
script, and may have been fixed since. "Regression" means that it worked at 188a457.

| Part | Lead |
| --- | --- |
| Queries | Printed output that saturates a slow control link. Clocks that run at different rates. |
| | A client that waits in `result()` sends nothing for 30 s, so another client's faulty route may end the leader's term. |
| | With 18 workers and the emulated WAN on five cores, leaders lost their terms every 15 s, and the cluster did not recover in 20 minutes. |
| | One view lagged by 11.2 s during the drains of a master and a sub-master, without a fault of a master. |
| | A friend of 20,000 files had no view for 9 s before any fault. |
| Masters | Not tried: etcd 3.6 and 3.7, NOSPACE at 8 GiB, a moved sole master that still runs. |
| | A moved master with an external etcd skips the check of its disk. A master that is upgraded on a full disk may never delete blobs. |
| | Workers store no cluster ID, so a master and its only sub-master that both start empty serve as a new cluster. They delete nothing. |
| | Five etcd tests failed in one run on an overloaded machine; their names were not recorded. |
| Inputs | Not tried: Delphes, a real S3, autofs, and comparing a server's stored checksum. |
| Analyses | Regression: 1,500 sets that share objects with large arrays take 40 to 50 s to submit, against 2.4 s. |
| | A module's cyclic set can disagree with a list that was built from it. |
| | A trial call's value goes unnoticed if the script also calls an unrelated method with the setter's name on a local variable. |
| | Seeds from a count of calls that bypass numpy's seeding, such as `PCG64(1).jumped(count)`. |
| | With `requirements`, a killed start of a template is retried only after 60 s. Not tried: Yama. |
| Pages | Colours repeat beyond ten series. |
