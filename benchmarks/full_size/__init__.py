"""The typical query at its size in bytes: 33 files of 2 GB per worker, and a result of 20 MB."""
