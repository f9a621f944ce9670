# A lazy `ak.Array` of 1,000 fields

## Problem

awkward's operations on a record visit every field. Building virtual arrays for 1,000 fields takes at least 25 ms, and a
non-lazy selection of them reads them all.

## Design

`LazyRecord` subclasses `RecordArray`. Asking for a field by name reads it into ordinary numpy buffers, so analysis code
never pays for virtual arrays. A slice or mask returns another `LazyRecord` that applies the selection to a field on first
use and keeps the result. Only an operation that iterates over all contents gets virtual arrays.

`ak.with_field` and `ak.drop_none` are intercepted through `__awkward_function__`. They run unmodified on a proxy record
that holds the entry indexes and the affected fields, so broadcasting and `None` handling remain awkward's own.

`events.metadata` comes from a behavior class and `attrs`, which survive selections. A layout parameter would have
become part of every form.

## Numbers

A wide file, including opening it; median ms of 5 runs on a heavily loaded machine.

| Operation | Time |
| --- | --- |
| `repr`, `fields` | 0.11 |
| `events[a:b]`, `events[["a", "b"]]` | 0.17 |
| `events[mask]`, 40,000 events | 0.5-0.7 |
| `ak.with_field`, assignment | 0.5-0.7 |
| `events.type` | 3 |
| An operation that is not intercepted, such as `ak.with_name` | 25-35 |

## What failed

- The first version handled only an unmasked record. But a cut such as `ak.firsts(events.Jet_pt) > 30` contains `None`
  and gives an option type. `ak.drop_none` of such events read 66 MB and took 560 ms. The proxy's entry indexes fixed it.
- `ak.Array.__getattr__` converts every exception to `AttributeError`. With it, `getattr(events, "genWeight", 1.0)` would
  turn a read error into a weight of 1.
