"""Earlier versions of the catalog's records."""
