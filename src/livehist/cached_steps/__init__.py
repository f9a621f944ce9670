"""`livehist.cached`: results of a function for one chunk, kept by workers. See journal/cached-steps.md."""
