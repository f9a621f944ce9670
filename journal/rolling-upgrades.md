# Upgrading and replacing nodes without downtime

## Workers of several numeric profiles

A worker whose `vector` differed in its patch version exited, so an upgrade needed a restart of everything, after which no stopped query could resume.
Members and jobs now carry their profiles, and a worker that does not match is no candidate.

| Which profile a new query gets | Verdict |
| --- | --- |
| The masters' | After the masters' upgrade, every query would run on the first upgraded worker. |
| The client's | The same for a client that upgrades early, although an environment can give it its versions anywhere. |
| **That of the most slots** | Never less than half of a cluster with two profiles. A query that is submitted just before the majority changes can lose its last worker, and must then be submitted again. |

Moving such a query to the new profile would mix two profiles in one result. Restarting it silently would lower its coverage.

A query that is submitted while a pool has no worker gets the masters' profile, and a container's C library usually differs from that. So the first query after each
restart would have failed. One without outputs now adopts the workers' platform, in one transaction with a new attempt. Libraries are not adopted, since the query's
environment was resolved for them.

Two paths ran an analysis outside the scheduler's packets or assumed the masters' libraries. A lost part of a skim was recomputed on any worker, and requirements
were resolved against the leader's installed versions.

## Replacing a sub-master

Other nodes' files changed for three reasons: every `init` renews all keys, workers list all sub-masters, and `ca.pem` has the revocation list. `--only` removes the
first, and workers ask the leader for the second. The list could have gone into the metadata store, but the authority signs it and it only grows, so any node can
pass it on, and the longest wins. OpenSSL picks among an issuer's lists by their time, which was constant, so that time now grows with the number of entries.
