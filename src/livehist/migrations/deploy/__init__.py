"""Earlier versions of a cluster's configuration."""
