# Clients get the workers' hash seed

**Problem.** Executors [have the client's hash secret](client-hash-secret.md), so that sets iterate alike. Each client process therefore made
every worker start an interpreter. With 45 analysts in 45 processes on 480 workers, 12 of 69 queries completed, and start-up took 81% of the slot time.

| Option | Cost | Verdict |
| --- | --- | --- |
| Seed 0 on workers, with the client's values merged in | None | 33 of 218 tests of set order fail. |
| Rehash the forked executor | 150 to 270 ms and 71 to 111 MB per executor | It depends on CPython's layouts, and misses hashes that libraries store. |
| Rehash only if a static screen finds a set | As above | It selects six of seven public analyses, and misses `list(weights.variations)`. |
| Restart at `import livehist` | 0.4 to 1.4 s, estimated | It repeats the side effects of earlier statements, and is impossible in a notebook. |
| A launcher or a kernel specification | None | It misses `python script.py`. |
| A `.pth` file restarts every interpreter, and other clients are refused | 16 ms per start | It changes unrelated programs, and refuses embedded interpreters and `-I`. |
| A `.pth` file restarts only clients, and others keep their own templates | 16 to 20 ms for a client, 0.5 ms for any other program | Chosen. |

**Recognizing a client.** The hook runs before the script, so it can only read the command line and sources. It scans import statements as
text, through at most 64 local files. Either error is harmless: a program that only mentions livehist gets the seed 0, and a missed client gets the
same results later. Nodes and `livehist web` keep a random secret, against keys that are chosen to collide.

The restarted process removes the variable again, so its subprocesses are unaffected. The exception is a child of `multiprocessing`, which imports
the script again and may submit. The hook reads only regular files, since a read from `python <(...)` would consume the script. It restores the
process's name, and takes the variables from `/proc/self/environ`, because other `.pth` files may have changed `os.environ`.

**Other clients pay alone.** Their template starts inside a run, so it counts towards their user's share. Such templates have their own limit, and
are stopped first when memory is short. The client logs the remedy once.

**Result.** Seconds from `submit` to the result, for 400,000 events on a TLS cluster of two workers without WAN delay, in three alternating runs at loads of 12 to 36:

| Analysis | Client | First query | After an edit |
| --- | --- | --- | --- |
| Script | Default | 0.16, 0.22, 0.32 | 0.12, 0.13, 0.16 |
| | `PYTHONHASHSEED=0` | 0.14, 0.23, 0.26 | 0.12, 0.13, 0.14 |
| | `PYTHONHASHSEED=random`, the previous default | 2.5, 3.6, 3.3 | 0.14, 0.22, 0.18 |
| Module | Default | 0.28, 0.22, 0.22 | 0.20, 0.14, 0.15 |
| | `PYTHONHASHSEED=0` | 0.25, 0.28, 0.36 | 0.18, 0.16, 0.23 |
| | `PYTHONHASHSEED=random` | 3.1, 2.7, 2.7 | |

On two sites with a round trip of 40 ms, without TLS and at a load of 50, the script's first query took 0.36, 0.40 and 0.29 s by default, and 0.38, 0.34 and 0.29 s with the variable.
After an edit it took 0.21, 0.20 and 0.17 s, against 0.27, 0.18 and 0.18 s; the module took 0.23 to 0.29 s.

Default and seeded clients run the same code after the restart, and differ by less than the runs do. Open traffic from 45 default processes on 60
workers completed all 267 queries. Start-up still took 34% of the trials' slot time: about 45 ms per worker and query, to fork, confine and load an executor.

**Tests.** tests/unit/shipping/test_startup_hook.py.
