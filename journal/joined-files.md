# Joining tiny files

**Problem.** 500 files of 200 events took 500 calls. An analysis with 40 variations needed 18.5 CPU s and 9.7 s on two slots, against 1.7 to 2.4 CPU s for
`uproot.concatenate` and one call.

| Option | Result |
| --- | --- |
| The executor joins the tiny chunks of a run | Not built. It keeps locality, but rounding, random numbers and the order of lists would depend on the schedule. |
| The plan joins files that have the same replicas | Not built. `run_local` has other replicas, and a stored query's replicas can change. |
| **The plan joins up to 64 files that are consecutive by name** | 1.2 CPU s in the executors and 1.7 s in all, in single runs. The daemon's time for the reads is not in that CPU time. |

The further files travel as unnamed friends of the first, whose entries continue after its own. Replica selection, retries, credentials, seeds and every
kind of split therefore needed no change. The price is that they are read through the daemon, from other nodes if the files are scattered, and that one
unreadable file makes up to 64 missing.

`events.metadata` loses `filename` and the entry range. Keeping the first file's would let a correction that depends on the file's name go wrong
silently, so such an analysis now raises `KeyError`. For the same reason, a branch that only some of the files have is listed but cannot be read.
