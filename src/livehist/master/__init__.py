"""The master: it leases chunks to sites, commits their batches and publishes views."""
