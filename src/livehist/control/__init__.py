"""The protocol between a parent and its children, which both levels share."""
