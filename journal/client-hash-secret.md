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

Only an executor that finds a difference asks for such a template, as does one whose variables hold a set of strings that the code may
iterate. The secret is not among the digests of the code, so a rerun keeps its version and its compiled functions.

A pickled set needs more than the secret, since its order also depends on its history. The executor searches an order of insertion that
gives the client's. That succeeded for all of 52,500 sets of 3 to 12 strings, and for 99% of those of 18 to 70. Any other set arrives as a
subclass that iterates in the client's order. A module's set whose members hash by address is pickled for that reason.

**Wrong guess.** That the tracer could write through `/proc/PID/mem`. An environment's template has a read-only `/proc`, so every
query with requirements and a difference was refused.

**Cost.** A template per client process and worker, of about 200 MB, among the eight that environments share. Of the seven public
analyses, `wr` and `pocket` need one. The first query of `wr` took 33 s instead of 14 s on a loaded machine, and its second 8.5 s instead of 7.1 s.

**What remains.** A set that only a function builds has the order of the seed 0, as in release 188a457, and as in a single process
with that seed. So has `hash(name)` in a function of a script, and a script's subclass of `set`. Nothing shows the dependence, and a template for every client would delay all first queries.

**Tests.** tests/unit/test_hash_secret.py and tests/unit/test_ordered_sets.py.
