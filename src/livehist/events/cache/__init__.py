"""What executors and worker daemons keep between chunks."""
