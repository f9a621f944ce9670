# Dependency versions

**Problem.** No lower bound had been tested, and nothing kept a new numba or cloudpickle, whose internals we use, from being
installed.

**What the lowest versions did.** The demo passed on them, so it alone is a weak check. `--help` and the tests (`make test-lowest`) found:

| Library | Version | Fault |
| --- | --- | --- |
| typer | 0.15 | `--help` raises `TypeError` with current click. 0.16 prints an empty error box for a call without arguments. |
| msgspec | 0.19 | Stored basket indexes fail to decode. |
| pyarrow | 17 to 26 | Some nested column types cannot be read. |
| xrootd | 5.7.0 to 6.2.0 | `protocol().hostinfo` has its bytes swapped. A redirector passes for a data server, and a glob silently omits files. |

boost-histogram 1.8.0 was already known to lose axis transforms.

| Lock format | Verdict |
| --- | --- |
| `uv.lock`, `pylock.toml` | Rejected: they record each file's URL, which ties the project to one package index. |
| Names and versions from `uv pip compile --universal` | Chosen. pip reads it too, and as constraints it serves every set of extras. |

**Three releases of awkward and coffea.** `make test-releases` pairs them by age. Two tests failed with awkward 2.14, both in
awkward itself: it raises for `array[9:2]` on the reference array, and has no numba overload of `np.argmax`. They skip there.
hist 2.11 passes the histogram, fill and export tests. hist 2.10 needs boost-histogram below 1.8, so it stays excluded.
