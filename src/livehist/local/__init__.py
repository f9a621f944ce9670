"""`run_local`: the single-machine run that a cluster's result equals."""
