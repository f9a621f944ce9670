"""The etcd client, and the supervision of a master's etcd member."""
