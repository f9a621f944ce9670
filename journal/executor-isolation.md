# Hiding node state from executors

Executors run under the worker's account, so file modes cannot protect the node's keys.

Landlock needs no privileges, but can only grant access. Hiding `/srv/state` means granting each of its siblings at
every level, so a file created in `/srv` after the fork is unreadable, and names stay visible. A mount namespace covers
exactly the hidden directories and binds index directories back inside them, but most container runtimes refuse it.
Neither works everywhere, so both exist: the template tries the namespace first, and one test checks both against the
same table of expected access. The namespace was also checked under an unprivileged account.

The first version left an analysis's child processes running after the daemon was killed. The template saw its socket
close and began to kill the executors' process groups; the parent-death signal then raised `SystemExit` inside that
loop. The signal handler now does the killing itself.
