"""The libraries and numeric settings under which analyses run."""
