# Confining executors

Executors run under the worker's account, so file modes protect nothing from them.

## Files

The first design listed what to protect: storage roots, indexes, the installation and the home directory. Analyses
overwrote event files through a symbolic link, a nested mount and another site's root, since no such list is complete. Now
every mount is read-only and the rules list what is writable.

Landlock needs no privileges, but can only grant access. Hiding `/srv/state` means granting each of its siblings at
every level, and names stay visible. A mount namespace covers exactly the hidden directories, but most container runtimes
refuse it. They used to be alternatives. Now both apply, because the kernel detaches a mount over a file when the file is
replaced, which is how proxies and tokens are renewed, and because an automounted file system arrives writable.

| Confinement of one process | Medians of three runs of 21, on a busy machine |
| --- | --- |
| Listed paths, mount namespace | 4.0, 4.4, 4.3 ms |
| Everything read-only, both mechanisms, first version | 11.3 ms (one run) |
| With devices listed and the escape pattern compiled before the fork | 8.0, 7.2, 6.0 ms |
| The same without Landlock | 7.1, 7.7, 5.8 ms |

`mount_setattr` would make all mounts read-only in one call, but needs Linux 5.12, and the loop over `/proc/self/mounts` would
have had to stay for older kernels.

Hiding the home directory from everyone would break the commonest use of a one-machine cluster: its owner's analysis reads a
file of the project by absolute path. Exposing the working directory instead would show that project to every user. So the
owner sees the home directory, and others see `readable_paths`.

## Credentials

Executors used to open URLs themselves. Reading in the daemon would put every slot's TLS and HTTP parsing under one GIL; that
was not built. Each executor instead gets a forked reader, and talks to it over sockets that the daemon has bound to one file.
A hung read ends with its executor. On 16 files of 100,000 events from a loopback XRootD server, with 3 slots, the median
query took 0.40, 0.41 and 0.32 s before, and 0.33, 0.36 and 0.36 s after (other changes to executors are included). A worker's
first query paid 0.5 s for the readers' imports, so a worker with a URL root starts their fork server at once.

## Environment variables

Sending all of the client's variables would send its secrets. Sending those whose names appear in the code misses computed
names, and still sends a token unasked. So the client sends names only, and `os.environ` in the executor fails the query at a
lookup of one. Failing at every iteration would refuse `subprocess.run(env=os.environ | {...})`, so iteration fails only if the
calling code contains a withheld name or its prefix.

## Child processes

An early version left an analysis's child processes running after the daemon was killed. The template saw its socket
close and began to kill the executors' process groups; the parent-death signal then raised `SystemExit` inside that
loop. The signal handler now does the killing itself.

## A private /tmp, and keyrings

An empty /tmp would hide input files in it. A plain overlay caches failed lookups, and a Landlock rule on its root would
cover the hidden files below it. So the overlay has only the top-level files, and links to the host's directories. A user
namespace refuses the overlay if /tmp has a nested mount; the files are then linked too.

Joining a new session keyring would leave the account's user keyring readable, so a seccomp filter denies the three calls.
