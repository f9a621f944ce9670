"""Data set registration and access to the files of storage roots."""
