"""The leader's queries: their records, commits, views and archive."""
