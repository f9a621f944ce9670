# Executors with the client's hash secret

**Problem.** Executors hash strings with the seed 0, and a client with a random secret. A module's `list(set(...))` therefore had
another order on workers, which mislabelled arrays. [Giving executors the client's values](executor-import-check.md) after their
import fixed that, but mixed two orders: a set that a function built again, keys from `hash(name)` and classes that were created in a
set's order disagreed with the replaced lists. Each guard against one form refused correct analyses.

| Option | Verdict |
| --- | --- |
| Refuse every difference | Certain, but it stops `for name in list(set(...))`, which is common and usually correct. |
| Keep the executor's import, and refuse where an order reaches the client | An index in a histogram, or a script's list of weights, does not show that it depends on the order. |
| Run each chunk with both sets of values, and compare | Twice the time, and it refuses an analysis that is correct with one of them. |
| Rehash a forked executor | Every cached hash, dict and set of a running interpreter would have to change at once. |
| The client's `PYTHONHASHSEED` | Clients rarely have one, and its 32 bits cannot express a random secret. |
| Start an interpreter with the client's 24 bytes | Chosen. The import and every later set then agree by construction. |

The client reads `_Py_HashSecret`. A new interpreter draws its secret before any Python code runs, so a child traces its system
calls, overwrites the secret once it is no longer zero, and detaches. That takes 0.1 to 0.3 s. It worked with Python 3.11, 3.12 and 3.13,
linked statically and dynamically. The executor compares the secret afterwards, so a kernel that forbids tracing causes a refusal.

**When.** Always. At first, only an executor that found a difference, or a global set of strings, asked for such a template. That took three
stages per worker so that all agreed, and missed every set that only a function builds: libraries build and iterate sets all the time, so
nothing shows which one reaches an output. The secret is not among the digests of the code, so a rerun keeps its version and its compiled
functions.

**Without `ptrace`.** Each worker tests the tracer when it starts, and reports the outcome with its slots. While one that failed is attached
or lost, the leader removes the secret from new queries. Letting only that worker use the seed 0 would make the chunks of a query disagree,
and refusing would stop analyses that 188a457 ran. A worker that joins later does not run a query that has a secret.

A pickled set needs more than the secret, since its order also depends on its history. The executor searches an order of insertion that
gives the client's. That succeeded for all of 52,500 sets of 3 to 12 strings, and for 99% of those of 18 to 70. Any other set arrives as a
subclass that iterates in the client's order. A module's set whose members hash by address is pickled for that reason.

**Wrong guess.** That the tracer could write through `/proc/PID/mem`. An environment's template has a read-only `/proc`, so every
query with requirements and a difference was refused.

**Cost.** A template per client process and worker, of 125 to 150 MB, among the eight that environments share. On a loaded machine with one
worker, a new process's first query took 3.3 to 4.9 s instead of 0.25 to 0.39 s, in six alternating runs, and its second 0.1 to 0.2 s either
way. Spares and preloaded libraries do not serve it. With more than eight active clients per worker, templates are started repeatedly; that
was not measured at scale. A client with `PYTHONHASHSEED=0` pays nothing, and neither does `run_local` or the process of a `LocalCluster`,
whose base templates have that process's secret. Results that depend on the order of a set now differ between a script's runs, as in plain
Python.

A tester ran 20 client processes of one user at once against one worker, at a load of 180. Their first queries took 61 to 148 s instead of 3
to 10 s, since a user starts two templates at a time, and eight templates raised the worker's memory from 0.4 to 1.6 GB. Two queries failed,
as the wait counted toward their `chunk_timeout` of 5 s. It now has the limit of an environment's start.

In one later pair of runs, 20 clients submitted at the same moment to one worker, on seven cores of a machine at a load of 50. No query failed.
First queries took 13 to 67 s (median 45 s), against 5 to 12 s (median 7.5 s) with `PYTHONHASHSEED=0`. Second queries took a median of 0.4 s.

The load script for 60 workers on ten cores has nine users who submit queries. Within five minutes, its workers had 659 templates and executors,
whose resident sizes totalled 93 GB, and the load average was 650. The machine, which also ran another cluster, was about to run out of memory, so the run was ended.
With `PYTHONHASHSEED=0` it [completed](history-checks.md#load-scripts-on-the-final-source).

**What remains.** A set that a function builds [from members that hash by address](bugs/bug-set_literal_in_function_has_other_order.md) has another order.
On a cluster without `ptrace`, a set that a function builds, and a module's set of objects, have the order of the seed 0,
as in 188a457. Python takes its secret from the kernel before any Python code runs, so only native code inside the new process, a tracer, or
a replaced source of randomness can set it. The first needs a compiled library for each platform; the last needs a mount namespace and a
permanent system call filter, which such a worker is likelier still to forbid.

**Tests.** tests/unit/test_hash_secret.py, tests/unit/test_ordered_sets.py and tests/cluster/test_client_hash_secret.py.
