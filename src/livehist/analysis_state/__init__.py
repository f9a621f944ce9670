"""The state that an analysis can reach in an executor: how it is recorded and reset, and what is withheld."""
