"""The data-only output tree, which daemons merge without user code."""
