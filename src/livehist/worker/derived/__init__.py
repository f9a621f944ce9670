"""The derived files that executors write: their storage, replication and combination."""
