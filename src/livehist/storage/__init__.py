"""The metadata store and the blob store."""
