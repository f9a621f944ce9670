# Checking the import in the executor

**Problem.** The [reference import](module-changes.md) is a fork of the client. It shows what the client has changed, but it
has the client's hash seed, packages and absolute paths, so it hides every difference that those cause on a worker.

| Option | Verdict |
| --- | --- |
| A new interpreter with the executors' profile | Not built. It fixes the hash seed, but still has the client's packages and files. It would load all libraries for each changed value, and could not tell a library's own objects from those of the import. |
| Digests alone, compared in the executor | Not built: it would refuse every `list(set(...))`, and every table whose last bits depend on the processor. |
| All globals by value | Not built: it sends the client's paths and large tables. |
| Digests, with the small values in reserve | Chosen. |

The fork remains for changes and edits. For each variable in use that it found equal, the artifact has a digest and, up to
1 MiB, a pickle. An executor whose value differs takes the differing parts of the client's, and keeps its equal ones. A
needless merge changes nothing, so that digest can be strict.

Without a pickle a difference means a refusal, so a second digest omits what differs between correct imports: floats, and
the objects of installed packages, some of which executors patch. Floats count too if the import lacked an input, or if
another variable was replaced. A large array of floats that the order of a set permutes passes only if no smaller variable in use
shows that order.

**Wrong guesses.**

- That the client's value is always the right one. `environment={"SCALE": "2"}` is meant to change what the import computes, and
  was overwritten. If a declared variable differs from the client's, a second fork finds the variables that it affects.
- That whole values could be replaced, one variable at a time. See [the mixed orders](bug-set_order_replaced_in_only_some_variables.md),
  [the lost identities](bug-replaced_value_loses_object_identity.md) and [the client's paths](bug-client_paths_replace_paths_of_worker.md).
- That unnamed variables could be sent freely. `getattr` anywhere makes all variables count, including a token that the
  import read from a file. They get no pickle if the import opened a file beside the shipped and installed ones.

**Cost.** A query grows by up to 4 MiB. Each executor hashes the variables in use once. A global that describes the machine,
such as `os.cpu_count()`, now has the client's value, as a script's global always had. The analysis format is version 3.

## What remains

Patching values after an import with another hash seed cannot reach everything that the import derived from them. An independent
model saw these forms on a cluster. They have no scripts, and most were not repeated on the final code.

| Form | Outcome | Worked in 188a457 |
| --- | --- | --- |
| A function rebuilds a set, and pairs it with a module's list | **Wrong answer** | Yes |
| Keys from `hash(name)`; classes that are created in a set's order | **Wrong answer** | Yes |
| A set is paired with an awkward array, Series, category axis or filtered list that was built from it | Wrong answer | No |
| A change to a `threading.local`, a `ContextVar` or a large cached object of a library | Wrong answer | No |
| An unrelated variable of the script has the name of a lazily set attribute, which disables the check for trial calls | Wrong answer | No |
| `list(set(...))` when a package in use has another version; an enum from a set | Refused | Yes |
| A typed dict as a memo after a trial call; a setting from a module's setter | Refused | Yes |

Running executors with the client's hash seed would remove the forms with sets. It needs a template per seed, and a client that was
started with a known one.
