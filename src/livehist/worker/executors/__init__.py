"""The daemon's side of its executor processes."""
