"""The metadata store, and leader election and fencing on it."""
