"""The readers of earlier versions of stored formats. Each module serves, and is named after, one package."""
